# Leads about keys and revocation

A model followed these up. Those marked "read" were settled by reading the fix and its test, and were not run again.

| lead | outcome |
| --- | --- |
| A delayed duplicate of `revoke` or `--replace`, or one that is audited twice | [Mended with all commands](bug-one-command-takes-effect-twice.md); read |
| `rollback` on a silent connection | The same: a client leaves a silent node after 30 s; read |
| Two runs of `rotate` at once | [Mended](bug-two-rotates-split-the-keys.md); read |
| Revocations on an access point's full disk | [Mended](bug-ap-killed-after-refusing-forgets.md), and [a read-only one](bug-revocation-that-no-file-could-note.md) |
| A tablet with no cellular hands nothing back | [Mended](bug-tablet-without-cellular-hands-no-revocation-back.md), and [one whose cellular fails](bug-tablet-gives-up-on-revocations.md) |
| A killed `credentials enrol` blocks its retry | [Mended](bug-lost-enrolment-answer-shuts-out-ap.md); read |
| A POST from another site, and control characters in `aps` | [Mended](bug-text-and-pages-reach-the-operator.md); read |
| Unknown routes' errors are not JSON | [Mended](bug-unknown-route-is-not-json.md); read |
| A lagging node lets a revoked tablet begin a view | `serveLookup` checks the caller again after it has caught up; read |
| A lagging node's whole list is passed over, and not sent again | [Real, and mended](bug-old-tablet-misses-revocation-at-new-ap.md) |
| An empty cluster overwrites the saved list | [Real, and mended](bug-new-cluster-overwrites-saved-revocations.md) |
| A tablet has 3 s to fetch or hand back a list | [Real, and mended](bug-tablet-gives-up-on-revocations.md) |

## The model's mishaps

`TestCredentialsFollowTheirModel` failed with each of these taken out, one at a time: `init`'s check of all its files, the record of the keys' line, the record of the first tablet,
the second judgement of a backup's age, the spare copy, the step in a notice, and handing back under a refused credential. It has no sockets between devices, so pulling from a revoked access point has a test of its own.
