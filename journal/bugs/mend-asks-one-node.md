# `mend` exited 0 while objects were still lost

Found by independent fault tests.

## How it showed

- Three nodes on a bucket had each found one damaged chunk, and `mend` sent one.
- After a restart, a node that had counted a lost chunk said that it was healed, and `mend` sent nothing.
- A part of the audit log was lost, and `mend` sent nothing, though the backup had it.

## Cause

The list of losses was one node's, in its memory, and of the titles' shelf alone.

## Fix

The list joins those of all nodes that answer, for both shelves, and an uploaded object that the catalogue keeps as a blob goes to that shelf. On a bucket, each node reads every 10 s what its peers have lost. Each keeps its list in `lost.titles` and `lost.blobs`, and reads those objects again at a start.

A record in etcd was rejected: it would need a majority, and a rule for clearing it. A hint that is read again needs neither.

## Cost

Two small calls to each peer every 10 s, on a bucket. A mended blob also lies among the titles until the next purge.

## Test

`TestALossThatOneNodeFindsInABucketIsKnownToAll`, `TestARestartHidesNoLostChunk` and `TestMendBringsBackABlob` in internal/keep/origin.
