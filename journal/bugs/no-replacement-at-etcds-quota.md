# A node could not be replaced while an outside etcd was at its quota

Found by an independent test of outside etcds, by a model.

## How it showed

A node that was started on an empty folder beside two that served refused to join. It advised a salvage, or to delete etcd's keys.

## Cause

An empty folder joins only beside a node that is ready, and at the quota none is.

## Fix

A node whose only problem is the quota vouches for etcd too, since it has passed the same checks.

## Test

`TestANodeIsReplacedWhileEtcdIsAtItsQuota` in internal/origin.

## Cost

None. No node says `HEALED` until etcd takes writes again.
