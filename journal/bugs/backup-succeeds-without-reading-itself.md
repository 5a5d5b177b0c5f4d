# A large backup succeeded though it could not be restored

Found by an independent comparison of the promises with those of 04da27c, by a model.

## How it showed

Beyond 10 GB, a run read only a part of what the folder held. It exited 0 with damage in the rest, which the origin could still have mended.

## Cause

The default was [changed for speed](../backup-in-turn.md).

## Fix

A run reads all of its snapshot again, unless `--reread` is given.

## Test

`TestALargeBackupIsReadWholeByDefault`.

## Cost

A backup of 768 MB with nothing new took 0.34 to 0.46 s on four cores, from the page cache. By arithmetic 50 TB take 7 hours, or as long as the disk needs.
