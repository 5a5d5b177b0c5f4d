# One damaged blob lost a month's viewing time

Found by running `restore-damaged-ledger-stops-viewing` again, by a model.

## How it showed

That case damages the last blob of a backup, and takes it for the meters' marks. A backup copies blobs in the order of their digests, so in some runs it is the month's totals. The month was then lost, and named as that.

## Cause

A backup, a bucket or a lone node has one copy of the totals.

## Fix

The marks' blob repeats the totals that its save has changed. A leader that finds those lost stores them again from there.

## Test

`TestTheLatestTotalsOutlastTheLossOfAnyOneBlob` in internal/fleet.

## Cost

Each save reads and writes its months' totals once more. Months that the last save did not change have no spare.
