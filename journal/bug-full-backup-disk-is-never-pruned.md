# A backup's full disk could never be pruned

Found by an independent test of the operator's tools.

## How it showed

Once the disk was full, `backup --keep 1` exited 1 for good, though two thirds of it were needed only by older snapshots.

## Cause

A run pruned only after it had copied everything.

## Fix

A run with `--keep` that meets a full disk prunes to that many of the snapshots that it has, by the usual rules, and tries once more. It does so only if the latest of them was whole.

## Cost

What the first try had copied is copied again.

## Test

`TestABackupOnAFullDiskDropsWhatItNeedNotKeep` in internal/keep/origin.
