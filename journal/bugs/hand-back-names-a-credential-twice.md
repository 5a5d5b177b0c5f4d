# A hand-back that named one credential twice was refused for good

Found by the model test of credentials, before any release had it.

To open sooner, a restored origin had begun to take many revocations in one transaction. A list can name a subject twice, as when it was enrolled again and then revoked. etcd refuses a transaction that writes a key twice, so that list was never taken.

A transaction now ends before a subject would repeat. `TestCredentialsFollowTheirModel` failed on three seeds before.
