# A late delete outlived a salvage

Found by an independent test of the fixes to backups, buckets and outside etcds, by a model.

## How it showed

`late-delete-outlives-a-salvage`: the bucket sat on a purge's deletes while the nodes were killed and one was salvaged. The title was published again, and the deletes then took its chunks.

## Cause

A snapshot leaves out the sweepers' records, so nobody in the new era retired the keys of a step that was under way.

## Fix

A salvage hands all such steps to the new node 1, which ends them as it does its own after a restart.

A restore with `--take-bucket` has no such records, and is still open to this. To retire every key there would lose objects that are whole in the bucket and damaged in the backup.

## Test

`TestALateDeleteFromBeforeASalvageMissesAChunkThatWasPublishedAgain` in internal/origin.

## Cost

None.
