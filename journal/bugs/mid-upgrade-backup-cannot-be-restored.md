# A backup from mid-upgrade founded no cluster

Found by an independent test of the operator's tools, by a model.

## How it showed

`mid-upgrade-backup-cannot-be-restored`: node 1 logged "duplicate key given in txn request" for ever.

## Cause

A node of an earlier release backed up the layout's record, and the restore added its own.

## Fix

A restore drops every record that must not outlive it, whoever made the backup.

## Test

`TestARestoreDropsTheRecordsThatAnEarlierReleaseDidNotKnowToLeaveOut` in internal/origin.

## Cost

None.
