# A full node gave its peers no copy

Found by reading, and shown by the test below.

## How it showed

The last good copy of a chunk was on a node whose disk was full. The other two could neither serve it nor heal.

## Cause

With its etcd stopped, a node served clients' reads, but none of its peers' routes.

## Fix

It also serves the route by which they fetch copies. That costs nothing.

## Test

`TestAFullNodeGivesItsPeersTheLastCopy` in internal/keep/origin.
