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

## The list up to aa21c153

It has since become part of [one list of all that is withheld](withheld-list.md), which keeps these rules for keys, pruning and disks.

The origin signs a list of the names that may have had a credential ended, with the one serial of each that is still good. An access
point gets it whole when it is new, after a restore, when the keys are switched and retired, and after 500 to 1,000 changes (more for a long list).
Otherwise it gets only what has changed, and adds that to its file. Tablets get the same for access points' names alone, from the access point in range.
Each change names the version that it follows, so whoever passes it on can't leave one out.
An access point that has no stream, as just after an outage, asks for the changes whenever the origin answers it, and before it passes on a look-up's answer.

A tablet's entry leaves the list once no certificate that it ended is accepted anywhere: at the second step of the second [rotation](../docs/keys.md) that begins
after it was made, or after the last restore. The origin keeps its own row, and never renews that credential. Other roles, tablets that have had a credential
in `keys/`, and entries that an earlier release made stay on the list.

The origin signs its list, and each entry says when it was made. An access point or tablet that knows of a revocation which a
restored origin lacks keeps it in force, and hands its list back. Of two entries for one name, the later stands.

Access points and tablets keep two copies. A revocation is saved before it is enforced; a disk that hangs puts it off by a second. What the disk doesn't take is kept in
`$TMPDIR` until it does, which may take one more second. The supplied units put that folder in memory, where it outlasts a restart of the service, but not of the machine. Wiping the device's folder voids that copy.
An access point that starts and can read neither copy, or whose full disk had refused a revocation, refuses every credential with 503 until it reaches the origin. An origin node whose
copy is damaged does the same until it has caught up.

An origin node whose disk is [full](../docs/origin.md#a-full-disk) hears of no revocation. So it asks the other nodes about each caller, and serves it if one that has a majority knows
of no revocation. With no majority, every node must say so, and must have caught up at some time since its start. Otherwise the caller gets 503.
So does one that its own list refuses, such as a name that has enrolled again since the disk filled: the other nodes serve that one.
