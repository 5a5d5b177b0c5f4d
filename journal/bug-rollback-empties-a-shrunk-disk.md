# A rollback emptied a disk that had shrunk

Found by an independent test of the fleet on real processes, by a model.

## How it showed

`rollback-empties-a-shrunk-disk`: a disk was cut to a quarter, and planned for. A rollback to the plan before took it from 86% full to 1%, under `settled`.

## Cause

[A rollback was fitted to disks that had grown](bug-rollback-half-fills-an-enlarged-disk.md), and not to those that had shrunk. The old share was cut to the room beside today's copies, and those then went.

## Fix

Any disk that differs by over a tenth from the one that the earlier plan was made for has the shares fitted.

## Test

`TestARollbackFillsADiskThatHasShrunkSinceItsPlan` in internal/faultsim.

## Cost

Such a rollback takes about as long as a plan, and is no longer exactly the earlier one.
