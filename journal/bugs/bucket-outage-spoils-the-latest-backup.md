# An outage of the bucket spoilt the latest backup

Found by an independent fault test.

## How it showed

The bucket answered 403 or 503, or was down, for a minute. `/v1/lost` then listed sound objects. A backup gave those up, and wrote a latest snapshot that lacked a film's manifest and the month's viewing time. c202f09c wrote no snapshot.

## Cause

If a store failed to say what it had, the heal counted all that it had asked about as lost. A backup now goes on without what the origin counts so.

## Fix

When a heal fails, the node reads the bucket's note of its owner. If that fails too, it is an outage, and no loss. While it lasts, `/v1/lost` gives 503 in place of an empty list. A disk is judged as before, since its peers can make up for it.

## What the first fix broke

It took any failure to say what the bucket has for an outage. An independent test then had the bucket refuse one pack, or one manifest: nothing was listed as lost, and no mend or backup worked. It had also missed an outage in which only reads fail.

## Cost

One more read for each batch of a heal that fails.

## Test

`TestAnOutageOfTheBucketLosesNothing` fails without the fix. `TestAManifestThatASoundBucketRefusesIsLost` failed with the first one. `TestAnOutageOfTheBucketsReadsLosesNothing` has the other form.
