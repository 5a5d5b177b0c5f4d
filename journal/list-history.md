# A version of the list names its history

## The problem

A cluster that is put back from snapshots gives its revisions again. Once it had passed a device's revision, [nothing told the two histories apart](bugs/fork-that-has-caught-up-passes.md).
The device took the lost changes for old news, and was never sent the new ones in between.

## What was chosen

Each start of a voter writes a row with a random name: an epoch. It has every revision from the list's last change until the next epoch. Every rollback of disks has a start in it, so the two branches differ from their first change on.
`Version.Compare` says same, behind, ahead, forked or foreign. A signed part has the epochs of its revisions, so two parts can prove a fork to anybody. Only this design was built, and the other rows are reasoning.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| What names a history? | An epoch for each start | A hash of all changes: a node reads the list off the catalogue, and has no past entries to hash. Nodes of release 6 would not extend it. A random word in each transaction needs a past that etcd compacts |
| Does an epoch count as a change of the list? | No | A node of release 6 would find a lower revision for the same records, and stop as rolled back |
| How does it travel? | Under a key of its own, in look-ups, leases, welcomes and streams | Release 6 refuses a longer array. A CBOR tag on the array would pass its decoder and need no new key, but others' decoders give a tag as another type |
| What does a device do with the other branch? | Keeps its own, sets those parts aside, and shows both | Taking both: revisions order nothing between branches, so a later "open" would overwrite the very withdrawal that was lost |
| What does the origin do? | Stops, as at any rollback. A salvage begins an era, and the usual hand-back merges by stamps | A merge while it serves would be a second way to restore, with a closing and a count of sites of its own |
| What stops it? | Only signed parts | A device's bare version would let a stolen site stop the city |
| Which epochs are deleted? | Those with no change, at the next start, in a transaction that holds only if nothing was written meanwhile | At first an epoch began at its own row, and a spent one's revisions went back to the one before. [That hid two kinds of rollback](bugs/rollback-just-after-a-snapshot-passes.md) |

Parts alone were my first design. They miss two branches of the same length, since nobody then lacks anything. On an idle cluster that is likely: one lost withdrawal and one later revocation have the same revision.
So versions carry the epoch too, and a device that sees another at its own revision shows its latest parts.

A look-up that is newer than an entry overrules it. A tablet can't tell a later epoch from another branch. So if the epoch is new to it, and an entry would bar the view, it first fetches the list, for 2 s at most.

## The upgrade

A part that release 6 has signed has no epochs, and contradicts nothing. Three nodes, two sites and two tablets of release 6 were replaced one by one on real processes, and one node and one site also went back to release 6 on the way.
After each of nine steps, every node took a revocation, and a film was withdrawn and purged. Each purge was confirmed, no node stopped, two views went on throughout, and neither tablet played a purged film.

## Limits

- The origin can't tell until a device or node that has heard a lost change connects. Until then it serves the film.
- A machine that is put back with its memory makes no start. Its fork shows only while the cluster is behind.
- A device whose last change came from a node of release 6 has no epoch, until the next change.
- A device on the lost branch enforces nothing from the other until the salvage. It confirms none of it either.
