# A salvage let in a folder from before a restore

An independent tester, a model, suspected it, and the test below showed it.

## How it showed

A cluster on an outside etcd was restored on a new machine, and later salvaged. The old machine started first, and served without the titles that were published since the restore.

## Cause

[A folder was kept out](replaced-folders-follow-into-a-later-era.md) only while the present era was the restored one, or once another folder had been its node in this era.

## Fix

The first salvage notes in etcd which era began there, and no used folder from before that joins. Each beat names its era, so a folder that an earlier salvage replaced stays out too. The salvage notes the new era in its own folder, since a second tester saw the old machine's beat lock that one out. To go by the last beat in any era would shut out a survivor that was given another number.

A like suspicion was wrong. A lone node with a bucket may have two folders of one era, and the first to start serves. Such a folder has no data, so either gives every answer: `TestEitherFolderOfALoneNodeGivesAllThatTheOtherAcknowledged`.

## Cost

One key, `witness/first-era`, and a word in each beat.

## Test

`TestASalvageAdmitsNoFolderThatARestoreLeftBehind` and `TestAReplacedFolderComesBackOnlyByItsOwnSalvage` in internal/keep/origin.
