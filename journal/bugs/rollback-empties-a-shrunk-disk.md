# A rollback emptied a disk that had shrunk

Found by an independent test of the fleet on real processes, by a model.

## How it showed

`rollback-empties-a-shrunk-disk`: a disk was cut to a quarter, and planned for. A rollback to the plan before took it from 86% full to 1%, under `settled`.

## Cause

[A rollback was fitted to disks that had grown](rollback-half-fills-an-enlarged-disk.md), and not to those that had shrunk. The old share was cut to the room beside today's copies, and those then went.

## Fix

Any disk that differs by over a tenth from the one that the earlier plan was made for has the shares fitted.

## Test

`TestARollbackFillsADiskThatHasShrunkSinceItsPlan` in internal/faultsim.

## Cost

Such a rollback takes about as long as a plan, and is no longer exactly the earlier one.

## Chunks without a copy afterwards

A later trial halved every disk, rolled a release back, and found 94 of 840 chunks with no copy. That is no fault of the rollback. A plan spends the disks by value, and gives the least watched chunks
none, so their target is 0. In a town of 12 access points and 226 chunks, in the fault simulation:

| disks, times the usual | without a copy at first | after halving and a rollback | in a fresh plan for the halved disks |
| --- | --- | --- | --- |
| 1 | 98 | 132 | 127 |
| 2 | 55 | 107 | 98 |
| 4 | 0 | 58 | 55 |
| 6 | 0 | 24 | 21 |
| 8 | 0 | 0 | 0 |

The row for 6 is like the trial: all had a copy, and then a ninth had none. The rollback keeps the earlier plan's table, which was made for the larger disks, and leaves out a few more than a fresh plan.
In each row every target was met. The trial's own processes were not run again. `TestARollbackOntoHalvedDisksLeavesOutNoMoreThanAFreshPlan` keeps two of the rows.
