# A backup's full disk could never be pruned

Found by an independent test of the operator's tools.

## How it showed

Once the disk was full, `backup --keep 1` exited 1 for good, though two thirds of it were needed only by older snapshots.

## Cause

A run pruned only after it had copied everything.

## Fix

A run with `--keep` that meets a full disk prunes to that many of the snapshots that it has, by the usual rules, and tries once more. It first reads the latest of them whole, and it spares what has been copied of the origin's present titles.

My first form did neither, and an independent test broke it three ways. It deleted a failed run's copy of a chunk that the origin had since lost. It trusted an earlier run's word that the latest snapshot was whole. And that word was gone if the disk had filled at the snapshot's own file.

## Cost

A run that meets a full disk reads the latest snapshot once more.

## Test

`TestABackupOnAFullDiskDropsWhatItNeedNotKeep`, `TestMakingRoomSparesWhatAnUnfinishedBackupHasCopied` and `TestNoRoomIsMadeBesideASnapshotThatIsNotWhole` in internal/keep/origin.
