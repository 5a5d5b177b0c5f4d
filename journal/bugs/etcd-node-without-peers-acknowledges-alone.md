# A node with a slip in its flags acknowledged titles where they were not safe

Found by an independent test of S3 and an outside etcd, by a model.

## How it showed

`etcd-node-without-peers-acknowledges-alone`: a node of three with an outside etcd was started without `--peers`, and acknowledged a title with one copy. `s3-node-with-another-prefix-joins`: one with another prefix put a title where no other node looks.

## Cause

Each node took the number of copies and the store from its own flags.

## Fix

The first node of an era records them in etcd, and a node that differs exits. Only that first node may mark an empty bucket as the cluster's, and only once.

## Test

`TestANodeWithOtherFlagsThanItsClustersDoesNotServe` and `TestANodeWithAnotherPrefixDoesNotServe` in internal/origin.

## Cost

A new key in etcd, and a read at each start. The first node to be upgraded must have the right flags, and needs an etcd that is below its quota.
