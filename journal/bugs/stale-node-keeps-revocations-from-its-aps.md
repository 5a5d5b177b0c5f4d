# A node that had dropped out of etcd kept revocations from its access points

Found by an independent test of the origin under faults, by a model.

## How it showed

`stale-node-keeps-revocations-from-its-aps`: one link between two nodes failed, or a node's disk hung. That node's access points served a revoked tablet for as long as the fault lasted.

## Cause

A node sent its access points away only if the fleet's leader didn't answer its summaries. Those don't go through etcd, and revocations do.

## Fix

The leader's answer has its revision of etcd. An answer counts only once the node has reached the revision of the last one that counted, so a node that stands still or crawls is cut off after the same 8 s.

## Test

`TestANodeThatFallsBehindInEtcdSendsItsAccessPointsAway` in internal/fleet.

## Cost

One more field in the answer to a summary. A node that is 8 s behind loses its access points to the others.
