# A salvage ended a working cluster whose bucket was slow

Found by an independent test of the operator's tools, by a model.

## How it showed

Every call to the bucket took 3 s, and a lone node was at work and ready. A salvage of a current copy of its folder passed, and the node exited, since the bucket was now another's. With 2 s a call, the salvage was refused.

## Cause

The salvage puts a question in the bucket, and waited 5 s for the answer. A node needs up to 2 s and four calls for that.

## Fix

The salvage times the two calls of its question, and waits three times as long on top of the 5 s.

## Test

`TestASalvageWaitsLongerForAnAnswerOnASlowBucket` in internal/origin.

## Cost

A salvage takes the time of six more calls to the bucket.

## What is left

The salvage knows only how long its own calls took. If every node's calls are seconds slower than those, or its writes fail, no answer comes in time, and the cluster is taken for stopped. The checks for later metadata and titles still apply.
`TestKnownIssueASalvageMissesANodeWhoseOwnWayToTheBucketIsSlow` shows it. A ready node may take 15 s for a look and 15 s for a write, so a wait that covers every such node would add about 45 s to each salvage. That was not tried.
