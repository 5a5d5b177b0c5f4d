# Nodes went on with an outside etcd that had gone back in time

Found by an independent test of S3 and an outside etcd, by a model.

## How it showed

`etcd-restored-under-running-nodes`: after `etcdctl snapshot restore`, a newly acknowledged title gave 404, and a purge deleted its chunks from every node.

## Cause

A mirror that was ahead of etcd took itself to be current, and its watch skipped the revisions in between.

## Fix

Every answer of an outside etcd passes a witness in the client, so neither mirror needed a change. It keeps the highest revision in a file, with a count that only this node raises, since others' writes can make up for lost revisions. It compares them at each new connection, and the revision at each answer. A node that finds etcd behind stops serving, and marks etcd so that the others do. `salvage --etcd` goes on from there in a new era.

One node's word turned out to be too little: it now takes [a majority's](../outside-etcd-majority.md).

## Not done

Reloading the mirrors and serving on would bring withdrawn titles back, and give placement numbers that access points have passed.

## Test

`TestAnOutsideEtcdThatGoesBackIsRefusedUntilItIsWholeOrSalvaged` and `TestOthersWritesDoNotHideThatEtcdWentBack` in internal/origin.

## Cost

For each node, a read, a write and a file sync a second, and a small unsynced write for each new revision. After etcd is restored, the origin is down until an operator acts. If every node's folder is lost too, a bucket tells, or [the nodes wait](empty-folders-serve-an-outside-etcd.md).
