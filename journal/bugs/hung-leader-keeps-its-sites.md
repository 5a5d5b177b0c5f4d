# A deposed leader on a hung disk kept its access points

Found by an independent fault test, by a model.

## How it showed

With an outside etcd, the leader's file system was frozen. Another node took over, but the first went on answering heartbeats. Its sites heard of no placement, counted as down, and gave out a purged film.

## Cause

The witness wrote its file under a lock that every call to etcd took, whatever its deadline. The pulse that would have ended the term stuck there, as did the watches.

## Fix

The mark is in memory, and the file follows from a goroutine of its own. Only the node's own report waits for it, and a majority can do without that. After 5 s of a hung call the node counts as down, so its pulses fail and its term ends. Its watches go on, so its sites hear of purges.

## Test

`TestAMarkRisesWhileItsDiskHangsAndCountsOnlyOnceWritten`. It holds a file that the earlier code had no way to replace, so the failure before the fix was seen only on real processes, with `fsfreeze`.

## Cost

A lone node whose disk hangs refuses calls to etcd at their deadlines, where they hung before.
