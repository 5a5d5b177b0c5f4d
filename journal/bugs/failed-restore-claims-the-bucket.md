# A failed restore locked itself out of its bucket

Found by an independent test of the operator's tools, by a model.

## How it showed

`failed-restore-claims-the-bucket`: the second run took the bucket for another cluster's.

## Cause

The first run wrote a new owner to the bucket, and noted it nowhere.

## Fix

A restore or salvage notes each identity in `restore.attempts` before it takes the bucket, and may take it again from those. Each run draws a new one, so a copy of a failed folder has no claim on the cluster that came of it.

## Test

`TestAFailedRestoreMayTakeItsBucketAgain` in internal/origin.

## Cost

The second run retires all keys, and so copies everything again.
