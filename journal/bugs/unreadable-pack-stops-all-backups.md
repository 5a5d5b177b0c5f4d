# One unreadable pack in a bucket stopped all backups

Found by an independent test of the operator's tools, by a model.

## How it showed

Reads of one pack gave 403, and its chunks were `MISSING`. Every backup ended there with no snapshot, so no later title could be restored.

## Cause

[An earlier fix](unreadable-pack-hides-good-copies.md) kept a backup from taking 5 s of 403 for a lost film, by having it fail at any refusal. Nothing told a refusal that lasts from one that passes.

## Fix

A backup asks again for 20 s. If the chunk still fails, and the origin lists it as lost, the backup goes on without all that the origin lists, as it does for damage: it writes its snapshot, drops nothing, names the titles and exits 1. The next run fetches what can be read by then.

Giving up on any chunk that keeps failing would write a hollow snapshot in an outage of the whole bucket.

## Cost

A backup that fails on a chunk's 500 does so 20 s later. Beside a pack that gives 500, which the S3 client asks for again and again, a run on three nodes took almost 2 minutes. A loose object that is refused is not listed as lost, and [still fails the run](refused-loose-object-stops-all-backups.md).

## Test

`TestABackupSavesAllButAPackThatStaysUnreadable` in internal/keep/origin.

`TestAPackThatIsRefusedForAWhileSpoilsNoBackup` refused its pack for good, and so asked for this bug. It now refuses it for 3 s, and asks that the backup succeed, have the film, and restore whole.
