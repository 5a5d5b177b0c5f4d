# A loose object that a bucket refuses stops all backups

Found by a reading of [the fix for packs](unreadable-pack-stops-all-backups.md), by a model.

## How it showed

Reads of one chunk that is in no pack give 403. A backup that lacked it named the title and the chunk, and wrote no snapshot.

## Cause

A backup gave up only what the origin lists as lost, and the origin counts a refusal as damage only for a pack.

## Fix

The backup gives up an object by itself, if the origin has failed to read it for 20 s and then still answers for its losses. A node with a bucket gives that answer only if it can read the bucket's note of
its owner just then, so an outage of the whole bucket gives up nothing. The run saves the rest, names the title and the refusal, prunes nothing, exits 1, and does not count for the backup's age.

A policy may refuse every chunk and allow the note. At first the 65th refused object failed the run, which let one refused film stop all backups. The count was the wrong measure of a hollow snapshot.
Now a run with over 64 fails only if no title is whole. From then on it gives up a refused object at once, or 100,000 of them would take 70 hours. `TestManyRefusedObjectsKeepNoSoundTitleOutOfABackup` failed before.

| option | why not |
| --- | --- |
| The origin counts a refusal as damage | Manifests and placements are loose too, so a moment of 403 could make a leader drop its placement |
| The backup gives up whatever fails | An outage of the bucket would make a hollow snapshot the latest |
| The origin keeps a record of refusals that last while other keys are read | We first thought this was needed. Only the backup would use it, and the backup is already waiting and asking |
| The backup reads another object as a control | The origin may give that from memory, and a run with one new object has no other |

## Cost

Each refused object holds one of eight copiers up for 20 s. A refused chunk that nobody else reads is not counted as `MISSING`, so only the backup and its alert tell of it.

## Tests

`TestABackupSavesAllButALooseObjectThatTheBucketRefuses` in internal/keep/origin has a chunk, a manifest and a blob. Its first case failed before, as a known issue. `TestABucketThatRefusesAllLeavesNoHollowSnapshot` has the two limits.
