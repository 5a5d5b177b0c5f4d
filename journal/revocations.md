# Credentials across restores and rotations, and what a revocation costs

## The record goes back, and nobody says so

Three faults had one cause. A restore sets back the origin's record of credentials, and only a renewal mended it, which a holder
asks for only when its certificate is behind. So access points stayed "behind" for ever and blocked `keys rotate`, and a tablet that had
played was still not on record. The origin also took a name that it did not know for one that had never had a credential, and told no access point to refuse the earlier one.

| option | why not, or why |
| --- | --- |
| Every holder renews in each new era | curl and Prometheus never renew |
| The origin records the certificates that callers show | It never sees a tablet that has no cellular |
| Access points report the tablets that they see | They promise not to |
| **Both of the first two** | The origin mends the record behind the request, and a tablet shows its certificate once an era |

A tablet learns the era from the signed lookup. The list of revocations would tell idle tablets too, but then a whole city would ask at once, just after a restore.

After a restore every enrolment is listed, since no name is sure to be new. That makes the list longer, which is why its cost and its pruning came next.

A parked tablet missed a rotation because only a handshake carried the step. The access point could have hung up at each step, but that
cuts transfers. A header on each answer costs nothing until the first rotation, and about 10 bytes after it.

## Changes in place of the list

Three nodes and 12,000 stand-in agents shared four cores, and `roadside credentials revoke tablet` ran in a loop. One run each, on a shared machine.

| | revocations | took | fewest access points up | nodes' cores, at rest and then | sent |
| --- | --- | --- | --- | --- | --- |
| the whole list at each change (1d9dda6) | 414, then stopped | 151 s | 5,201 | 0.80, 2.04 | 5,880 MB |
| changes | 1,000 | 85 s | 12,000 | 1.31, 1.37 | 749 MB |
| changes, again | 1,000 | 122 s | 12,000 | 1.48, 1.47 | 786 MB |

Only the last run noted the leader, which did not change. The figures at rest differ, and the later builds have other changes too; that was not looked into. The stand-ins check no signature and write no file.

Only the last of these designs was built.

| design | why not, or why |
| --- | --- |
| Sign each entry | Twice the bytes, and a stolen access point could leave one out and claim the newest version |
| Send changes, with a signature of the whole new list | Simple, but every node and device hashes the whole list at each change |
| A Merkle tree over the list | A change is cheap, but it is new cryptographic code, and a device's file still needs a log |
| **Sign each run of changes, with the version that it follows** | The same signed parts serve as the file's log, as what tablets are given, and as what is handed back |

Tablets' notices have versions of their own, so revoking a tablet sends other tablets nothing. Changes are signed in another domain, because the last release's
tablets would take them for the whole list. An agent that never says what it has still gets whole lists, so revocations reach old access points during an upgrade.

## Pruning

Certificates do not expire, so only a rotation makes an entry needless. The first thought was to drop it when its authority is retired. That is unsafe in three ways:

1. **A restore.** The backup has the credential on record and lacks the revocation, nobody can hand that back, and the origin renews it. So an origin restored
   from a backup that old renews no tablet on the backup's word. Recovery from a leak needs just that across one rotation, so entries stay for a second.
   Access points are never pruned, since a city of them needing new tokens is worse than their entries.
2. **The keys' folder.** `keys rotate` renews what is in it, revoked or not. Those names stay.
3. **Two restores.** The model test found this one (seed 3). A revoked tablet was renewed in the moment between a restore and the hand-back. A later restore brought back the entry's first
   date, and it was pruned while that newer certificate was still good. Now the count begins again at each restore.

A list used to be signed again only on a stream's first beat, which comes before the access point has heard of the new step. A restore together with the third step
would then have lost it. Now the agent asks as soon as the keys are switched.

## What the model test catches

100 seeds pass. Each fault below was planted, and 12 seeds run.

| planted | seeds that fail |
| --- | --- |
| enrolments after a restore, and operators', are not listed | 10 |
| the origin records nothing from callers' certificates | 12 |
| pruning one rotation early | 12 |
| the count does not begin again at a restore | 2 |
| an old backup's word renews a tablet; the list is not signed again at the switch | 0, so each has a fixed history, which fails |

It has one node, and drives the ledgers itself. Streams, access points and tablets are in `internal/fleet` and `test/outside`.
