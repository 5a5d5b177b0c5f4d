# An outage of the bucket spoilt the latest backup

Found by an independent fault test.

## How it showed

The bucket answered 403 or 503, or was down, for a minute. `/v1/lost` then listed sound objects. A backup gave those up, and wrote a latest snapshot that lacked a film's manifest and the month's viewing time. c202f09c wrote no snapshot.

## Cause

If a store failed to say what it had, the heal counted all that it had asked about as lost. A backup now goes on without what the origin counts so.

## Fix

With a bucket, that failure is the store's own, and no loss. While it lasts, `/v1/lost` gives 503 in place of an empty list. A disk is judged as before, since its peers can make up for it.

## Cost

None.

## Test

`TestAnOutageOfTheBucketLosesNothing`, which fails without the fix.
