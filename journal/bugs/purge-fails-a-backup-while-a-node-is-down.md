# A purge failed a backup while a node was down

Found by an independent test of the fixes to backups, buckets and outside etcds, by a model.

## How it showed

`purge-fails-a-backup-while-a-node-is-down`: one node of three was down, and a title was purged while a backup copied it. The backup exited 1, and wrote no snapshot.

## Cause

With a peer away, a purged chunk gives 503 and not 404. The backup took a newer snapshot only after a 404.

## Fix

After a 503, the backup goes on from a newer snapshot if that no longer names the title or blob at which it failed.

## Test

`TestABackupOutlastsAPurgeOfWhatNoNodeCanSayIsGone` in internal/origin.

## Cost

One more snapshot is fetched before a backup fails with 503.
