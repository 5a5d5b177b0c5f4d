# With an outside etcd, another cluster's node could count as a copy

Found by running the origin's tests on an outside etcd, by a model.

## How it showed

A node answered a peer's question that was meant for another address. So if a name in `--peers` led to a trial restore with the same keys, its disk could count toward a majority.

## Cause

The check of the addressee was left out with an outside etcd, so that addresses might change one at a time. The docs never offered that.

## Fix

Both kinds have the check.

## Test

`TestANodeOfAnotherClusterCountsNoCopy`, on both kinds of etcd.

## Cost

With an outside etcd too, every node must spell `--peers` the same, as the docs ask.
