# --keep deleted a snapshot that it had promised to spare

Found by an independent fault test, by a model.

## How it showed

After a restore undid a film's version 2, its snapshot was spared. Once the film had reached version 3 by other publishes, it was dropped, with the last copy of those chunks.

## Cause

A higher number was taken to mean that a version had been replaced, but numbers are given again after a restore.

## Fix

A version also counts as lost if the latest snapshot lacks it, and lacks a publish of its title that the other's audit log has. A prune reads the archive for that. A mark on each spared snapshot would miss those whose numbers were passed before the first backup.

My first attempt took every absent version of a forked snapshot for lost. An existing test showed that this named titles that were rightly purged after the restore.

## Test

`TestASnapshotStaysSparedWhenItsVersionNumbersAreGivenAgain` and `TestAForkShowsThoughItsPlaceInTheLogIsArchived`.

## Cost

A prune reads the parts of the archive that cover an old snapshot's log.
