# Nodes on a new bucket advised a restore

Found by an independent test of buckets, by a model.

## How it showed

At the first start of three nodes, two logged that the bucket had nothing of the cluster's and might need a restore. Then they served.

## Cause

One node marks a new bucket. The others took a bucket that it had not yet marked for a wrong or a lost one.

## Fix

While the marking is still to come, they wait and log nothing. After it, they read the mark once more before they give that advice.

## Test

`TestANodeThatWaitsForANewBucketToBeMarkedAdvisesNoRestore` in internal/origin.

## Cost

None.
