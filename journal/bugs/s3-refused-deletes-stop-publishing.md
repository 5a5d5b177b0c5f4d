# A bucket that refused deletes stopped all publishing

Found by an independent test of S3 and an outside etcd, by a model.

## How it showed

`s3-refused-deletes-stop-publishing`: after a purge, every node swept four times a second for good, every commit failed, and the status was green.

## Cause

A failed sweep's own writes woke the keeper for the next, and each moved the fence that commits compare.

## Fix

The wait doubles after each failure, up to two minutes, and from the third the status names it. Commits pass over steps that miss their objects. A 401 or 405 counts as a clear refusal, so it retires no key.

## Test

`TestASweepThatKeepsFailingWaitsAndIsNamed` in internal/origin.

## Cost

After a long fault, a purge may go on two minutes late.
