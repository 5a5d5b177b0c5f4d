# A bucket that ignores ranges lost its packed titles

Found by an independent fault test.

## How it showed

A gateway answered a ranged GET with the whole object, as HTTP allows. Once the loose chunks were deleted, every chunk but a pack's first counted as damaged.

## Cause

The client library takes 200 and 206 alike. The check before the delete began at byte 0, and so passed.

## Fix

A whole answer is cut to its range as it streams, so packs that exist are read. The packer first asks for one byte of a note, and on such a bucket leaves the chunks loose and logs why.

## Cost

One request for each round of packing. On such a bucket, a chunk that is already packed costs a read of all before it.

## Test

`TestABucketThatIgnoresRangesLosesNothing` in internal/keep/origin.
