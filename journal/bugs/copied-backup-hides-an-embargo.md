# The restore of a copied backup hid an embargo

Found by an independent test of the operator's tools, by a model.

## How it showed

A premiere was backed up, and then postponed. After its first date, the backup was copied with `cp -r` and restored. The restore named no title, and said that changes were undone only since the copy. The film then played.
A backup that ran past that date did the same.

## Cause

The restore dated the snapshot by its file's time.

## Fix

It goes by the last change that the snapshot has: the last entry of its audit log, or failing that its last publish. A date in the snapshot would have done nothing for the backups of c202f09c.

## Cost

The restore also names titles whose embargo ended between that change and the backup.

## Test

`TestARestoreOfACopiedBackupNamesAnEmbargoThatEndedBeforeTheCopy` in internal/keep/origin.
