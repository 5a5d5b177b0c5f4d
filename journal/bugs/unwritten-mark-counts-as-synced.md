# A mark that was never written counted as synced

Found by an independent fault test, by a model.

## How it showed

On an outside etcd, one node was down and another's writes failed. A withdrawal was acknowledged with its mark on one disk. etcd then came back from a snapshot beside the other two, and the film was live.

## Cause

One field meant both "the write has ended", for which reads wait, and "a sync would save it". The sync of the untouched file succeeded. A sync that succeeds after a failed one had the same effect, since Linux drops the pages at the failure.

## Fix

A mark counts only after a write and then a sync have succeeded, with no failed sync between. Until then it is written again at each beat.

## Cost

A node whose disk refuses the mark no longer counts toward a change's majority. Reads go on.

## Test

`TestAMarkThatTheDiskRefusedCountsOnlyOnceItIsThere` in internal/keep/origin/outside. Both of its forms failed before.
