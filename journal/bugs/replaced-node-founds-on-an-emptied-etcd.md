# One empty node founded a cluster beside two that knew better

Found by an independent fault test, by a model.

## How it showed

An outside etcd and node 1's folder were lost together. Node 1 founded an empty cluster and was ready. Live titles gave 404, and a revoked operator made tokens.

## Cause

Node 1 asked only the bucket before it founded. Its peers could warn it only through etcd, where they had no key left.

## Fix

By [the majority's rules](../outside-etcd-majority.md), an empty etcd is verified only once every node has found nothing missing in it.

## Test

`TestEmptyFoldersFoundNothingWhileANodeMayKnowBetter`, which also has two empty folders and the third node down.

## Cost

A new cluster on disks waits for all its nodes.
