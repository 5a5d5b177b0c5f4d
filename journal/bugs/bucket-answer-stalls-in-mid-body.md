# A bucket's answer that stalled in mid-body held a chunk for a minute

Found by an independent test of buckets, by a model.

## How it showed

One answer stopped half way. The chunk was held for 60 s, and a lone node's backup failed.

## Cause

The S3 client repeats a request only until its answer has begun. After that there was one limit, a minute of silence, and no repeat.

## Fix

A body that breaks off, or is silent for 2 s, is asked for again. The second attempt allows 4 s, and the third the whole minute, so a bucket that is only slow still answers.

## Test

`TestAnAnswerThatStopsInMidBodyIsAskedForAgain` in internal/blob/s3.

## Cost

A bucket that pauses for seconds in every body is read up to three times.
