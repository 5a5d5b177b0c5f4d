# An origin on a backup's folder erased the backup

Found by two independent tests, of the origin and of the operator's tools.

## How it showed

`origin --data` and `restore --data` took a backup's folder. The first purge of anything then deleted the backup's titles.

## Cause

Both keep their objects in `titles/` and `blobs/`, and each sweeps what it does not name. Nothing asked whose the folder was. A backup with `--keep` into a stopped node's folder had the same fault.

## Fix

A node's lock on its folder is refused for a backup, and a backup's for a node's folder. A folder that the last release let become both stays the node's, and takes no more backups.

## Cost

None.

## Test

`TestNoNodeRunsOnABackupsFolder` and `TestNoBackupGoesIntoANodesFolder` in internal/keep/origin.
