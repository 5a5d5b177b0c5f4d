# Two empty folders joined beside one stale disk

Found by an independent fault test, by a model.

## How it showed

With an outside etcd, two of three nodes started on empty folders. All were ready, and listed a film that no disk had.

## Cause

An empty folder joined beside any one ready node. Only a majority of disks is sure to have every acknowledged object.

## Fix

By [the majority's rules](../outside-etcd-majority.md), an empty folder counts for nothing until a majority is there without it. `/readyz` names the empty ones.

## Test

`TestEmptyFoldersServeAnOutsideEtcdOnlyBesideAMajorityOfOldOnesOrAfterASalvage`. Its earlier form asked for the bug.

## Cost

After most disks are lost, the origin is down until it is salvaged or restored.
