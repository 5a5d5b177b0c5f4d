# A bad sector that was slow to fail was never rewritten

Found by an independent test of the fleet on real processes, by a model.

## How it showed

`slow-bad-sector-never-refilled`: one sector took 20 s to fail. Its copy was not filled again in 300 s, and the whole site offered nothing for 17% of that time. ad3c5b3 refilled it, so the watch for hung disks had brought this.

## Cause

After 15 s the disk counted as gone, and a failure on such a disk was not held against its copy. Had it been, each retry would have hung too, and begun the copy's minute anew.

## Fix

A read that fails after a hang is held against its copy. The copy is tried once more when the rest of the disk can be read, and is given up if that too hangs and fails.

## Test

`TestABadSectorThatHangsBeforeItFailsCostsOneCopy` in internal/ap.

## Cost

Such a sector still takes the site off offer twice, for the time by which it outlasts 15 s. A disk that hangs and fails again just then costs a sound copy, which is fetched again.
