# A late delete outlived a salvage

Found by an independent test of the fixes to backups, buckets and outside etcds, by a model.

## How it showed

`late-delete-outlives-a-salvage`: the bucket sat on a purge's deletes while the nodes were killed and one was salvaged. The title was published again, and the deletes then took its chunks.

## Cause

A snapshot leaves out the sweepers' records, so nobody in the new era retired the keys of a step that was under way.

## Fix

A salvage first handed all such steps to the new node 1. That missed the steps of which its metadata knew nothing, so it now [retires every key](late-delete-outlives-a-restore.md).

## Test

`TestALateDeleteFromBeforeASalvageMissesAChunkThatWasPublishedAgain` in internal/origin.

## Cost

None.
