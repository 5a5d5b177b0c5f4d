# The origin had more cellular than killed tablets had saved

Found by our own check on real processes, across a month's end.

## How it showed

Where tablets were killed, the origin had 210 to 2,639 bytes more than their files of the cap, of about 100 MB.

## Cause

There were three gaps. A claim took the meter as it was in memory. The meter's file and the cap's took separate readings. And a kill could fall between their two writes.

## Fix

One reading goes to the meter's file, then to the cap's, and only then into the meter that is claimed. The meter's file also has the cap's count before and after. A start that finds the first of these in the cap's file takes the second, so a kill between the writes leaves no gap.

If a write fails, or hangs for 10 s, the bytes are claimed all the same, since the origin is then the only place for them. Only the tasks that save and claim wait for the disk.

## On real processes

One more run before the fix had 1,551 bytes too many. Six runs with it, of 17 to 25 rounds and 61 kills of tablets in all, had each month's bytes and the viewing exact.

## Ruled out by reading

- Keeping the higher of the two files' counts for each month. Bytes move between months when a clock is put right, and would then count twice.
- The cap's file first, and the meter from it. Under a cap that file is kept ahead, so bytes would be claimed that were never spent.

## Cost

One more save before each claim, and the cap's write follows the meter's instead of overlapping it. `*.spent` has two more keys, and files without them open as before. A kill now loses the few unsaved bytes that a claim used to carry.

## What is left

Under a cap, the cap's file is kept up to 4 MB ahead on purpose, so after a kill the origin equals the meter's file alone.

## Test

`TestAKillAtAnyWriteLeavesTheOriginWithWhatTheTabletSaved`, `TestCellularThatTheDiskRefusesIsStillClaimed`
