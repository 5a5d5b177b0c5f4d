# A full bucket could not be purged

Found by an independent test of the fixes to backups, buckets and outside etcds, by a model.

## How it showed

`full-bucket-cannot-be-purged`: a bucket at its quota refused every put. A purge freed nothing, and a restarted node answered no lookup. No release has this.

## Cause

A node had to write the note `reached` before it served, and before each step of a sweep.

## Fix

Both need only the checks, which are reads. A node that can't write the note still says so, and is not ready. To end an interrupted step still needs a write, since its keys must be retired.

## Test

`TestABucketThatTakesNoWritesIsReadAndFreed` in internal/origin.

## Cost

While the bucket takes no writes, the note falls behind, so it does not show that metadata has gone back within that time.
