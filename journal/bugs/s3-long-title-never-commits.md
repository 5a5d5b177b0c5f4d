# A slow bucket failed a publish for good

Found by an independent test of S3 and an outside etcd, by a model.

## How it showed

`s3-long-title-never-commits`: at 0.2 s for a HEAD, a title of 2,600 chunks could never be committed. `s3-slow-bucket-never-resumes`: at 0.25 s for a read, one of 300 could never be published again. `s3-stalled-answer-hangs-keeper`: one answer that stopped in mid-body ended a node's healing and sweeping.

## Cause

A count had 15 s in all, and the client waited 20 s for the answer. Each try began again.

## Fix

Work in a bucket has no limit on its whole time. A call fails once it has moved no byte for a minute, which also ends an answer that stalls in mid-body. The node sends interim answers as calls end, and the client limits the silence between those.

## Test

`TestWorkInABucketTakesAsLongAsItMust` in internal/origin/replica, `TestASlowBucketIsNotTakenForASilentNode` in internal/origin, and `TestAnAnswerThatStallsInMidBodyFails` in internal/blob/s3.

## Cost

A new request header, and 102 answers for clients that send it. An earlier publisher still gives up after its own wait.
