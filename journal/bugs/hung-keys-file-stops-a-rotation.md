# A device whose `keys` file hung followed no further step of a rotation

Found by [the test that spoils each kind of file](../disk-kinds.md), once that rotated the keys.

## How it showed

A site took the first step and no other, so `roadside keys rotate` refused to go on. With `--force` it would have been shut out. A start with that file hanging waited in silence.

## Cause

The loop that follows the origin's keys also saved them, under a lock, and outside any guard. A save that failed counted as a failure to reach the origin, and so lengthened the pause before the next step.

## Fix

The save goes through a guard, and is tried again every 2 s while the loop listens for news. A start still waits for the file, since a stall must not make a device trust retired keys again, but it logs that.
The linter's rule now covers internal/api.

## Test

The trials `site keys` and `tablet keys`, which take all three steps during each fault. The first failed before.

## Cost

On a hung disk, one step is followed up to 2 s later.
