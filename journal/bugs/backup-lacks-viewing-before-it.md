# A backup lacked viewing time from before it

Found by an independent test of backups, by a model.

## How it showed

`backup-lacks-viewing-before-it`: time that a tablet had sent 30 s before a backup was gone after its restore.

## Cause

The leader keeps counts in memory for up to four minutes. It saved them after the backup, and the tablet then let go of them.

## Fix

The node that makes a snapshot first has the leader save. If there is none, or it can't, the node goes on, since a backup is most wanted then. At first only its log said so. Now its answer does, and `backup` prints the cause. It still exits 0: no tablet has been told that this time is saved, so they all keep it.

## Test

`TestABackupHasTheViewingTimeThatWasSentBeforeIt` and `TestABackupSaysThatViewingTimeCouldNotBeSaved` in internal/fleet.

## Cost

A save before each backup, for which it waits up to 10 s.
