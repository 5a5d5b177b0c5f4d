# A title that a node saw just before a kill was not set aside

Found by an independent test of [the earlier fix](survivor-sweeps-a-forked-title.md), by a model.

## How it showed

A node said that the last of 12 titles was live, and was killed. A stale majority went on without them. When the node returned, 3 and 6 of the 12 were swept, in two runs.

## Cause

The file `committed` was written once in each turn of the healer, which takes from 250 ms to minutes.

## Fix

The mirror writes each new version into a small file in `committed.new/` before it takes that in. The healer reads those too, and deletes them once `committed` has their versions.

| option | why not |
| --- | --- |
| Rewrite `committed` at once, beside the mirror | It leaves the same gap, only shorter |
| Read Raft's log before a rejoin | It has transactions whose conditions failed, and those would raise the alarm in plain use |
| Run etcd on the old files before a rejoin | They are often damaged, and etcd then ends the process |
| Leave the notes unsynced | Tried first, to spare look-ups. An independent fault test then cut a node's power, and the last titles that it had listed were swept |

## Cost

A small file and two syncs for each commit, for which that node's look-ups wait. A disk that hangs holds up the mirror for a second, once.

## Test

`TestATitleSeenJustBeforeAKillIsSetAside` in internal/keep/origin, and `TestANodeSyncsItsNoteOfATitleBeforeItListsThat` in test/disks.
