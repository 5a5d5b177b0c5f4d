# A drill's part rejoined while its old nodes were still ending

Found by the project's own `TestAMachineRejoinsADrill`, on a busy machine.

## How it showed

The rejoined access points found their ports taken. Their part ended, and the others waited ten minutes for it.

## Cause

Nodes are killed when their part dies, but end only once they get a processor, and access points run at a low priority. `--rejoin` did not wait for them, so it could also audit a disk that one still had open. This was found by reading: the failure was not repeated at will.

## Fix

A cluster locks its folder, and each node inherits the lock. A start waits up to a minute for it, and otherwise refuses and deletes nothing.

## Test

`TestARejoinWaitsForTheLastNodeOfTheKilledCluster` in internal/cluster.

## Cost

A file `lock` in a drill's folder.
