# Leads about keys and revocation

A model followed these up. Those marked "read" were settled by reading the fix and its test, and were not run again.

| lead | outcome |
| --- | --- |
| A delayed duplicate of `revoke` or `--replace`, or one that is audited twice | [Mended with all commands](bugs/one-command-takes-effect-twice.md); read |
| `rollback` on a silent connection | The same: a client leaves a silent node after 30 s; read |
| Two runs of `rotate` at once | [Mended](bugs/two-rotates-split-the-keys.md); read |
| Revocations on an access point's full disk | [Mended](bugs/ap-killed-after-refusing-forgets.md), and [a read-only one](bugs/revocation-that-no-file-could-note.md) |
| A tablet with no cellular hands nothing back | [Mended](bugs/tablet-without-cellular-hands-no-revocation-back.md), and [one whose cellular fails](bugs/tablet-gives-up-on-revocations.md) |
| A killed `credentials enrol` blocks its retry | [Mended](bugs/lost-enrolment-answer-shuts-out-ap.md); read |
| A POST from another site, and control characters in `aps` | [Mended](bugs/text-and-pages-reach-the-operator.md); read |
| Unknown routes' errors are not JSON | [Mended](bugs/unknown-route-is-not-json.md); read |
| A lagging node lets a revoked tablet begin a view | `serveLookup` checks the caller again after it has caught up; read |
| A lagging node's whole list is passed over, and not sent again | [Real, and mended](bugs/old-tablet-misses-revocation-at-new-ap.md) |
| An empty cluster overwrites the saved list | [Real, and mended](bugs/new-cluster-overwrites-saved-revocations.md) |
| A tablet has 3 s to fetch or hand back a list | [Real, and mended](bugs/tablet-gives-up-on-revocations.md) |

## The model's mishaps

`TestCredentialsFollowTheirModel` failed with each of these taken out, one at a time: `init`'s check of all its files, the record of the keys' line, the record of the first tablet,
the second judgement of a backup's age, the spare copy, the step in a notice, and handing back under a refused credential. It has no sockets between devices, so pulling from a revoked access point has a test of its own.

## How devices follow a rotation

1. Every certificate says at which step it was issued, so any handshake tells a client that it is behind. So does each
   answer of an access point, for a tablet that stands still.
2. The client fetches the steps from that server. Each is signed by the rotation key and tied to the one before, so
   the server needs no trust.
3. It asks the origin, directly or through an access point, to issue its certificate again. Its own key and its serial
   stay, so revocations hold as before.

Access points take turns, 5 ms apart, so 12,000 need a minute. One that is two steps behind does not wait.

| a credential from | is on record |
| --- | --- |
| a token | from its enrolment. Backups have the record |
| `init`, or any other in `keys/` | from the first `rotate`, which also rewrites it there. `tablet.pem` is on record from `init`, and in a cluster of an earlier release that `rotate` refuses without it |
| `credentials issue`, or enrolled after the backup that was restored | once it is used while its authority is accepted, if its name has no other: by any request to the origin, or by beginning a title through an access point. The [audit log](../docs/security.md#the-audit-log) says so. After the third step it needs a new token |

| signed by the old key | what becomes of it |
| --- | --- |
| titles | nothing: each lookup is signed afresh. Views in progress go on, and from the second step tablets renew their [passes](../docs/security.md#embargoes) by looking their titles up again. A version that has been replaced or has closed gets no new pass, and the third step voids its old one, which may be a thief's |
| the active placement | the leader signs it again, under the same number. Nothing is moved |
| revocations | they stay in force, and the origin's newly signed list replaces them. An older one does so only if it is from the third step on, and only for what the old key signed, which may be a thief's. It leaves out [tablets that were revoked long ago](revocations.md#the-list-as-it-stands) |
| a tablet's placement number | it is forgotten at the third step, and the next access point's is taken |
| backups | they restore under the latest `origin.pem`, and each holder's step is put right at its next request. A node refuses to serve with a file that is two steps behind its data, or another cluster's. If that keeps it from its peers, its `/readyz` and `roadside nodes` name the keys |

`TestRotation` in `test/outside` rotates the keys of real daemons while tablets play, and kills every node at each step.
`TestCredentialsFollowTheirModel` in `internal/keep/origin` crosses rotations, restores, enrolments and revocations; `-credential-seeds N` tries more histories.
