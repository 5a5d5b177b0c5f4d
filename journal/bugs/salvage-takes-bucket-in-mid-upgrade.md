# A salvage took the bucket of a cluster in mid-upgrade

Found by an independent test of the operator's tools, by a model.

## How it showed

`salvage-takes-bucket-in-mid-upgrade`: one node of three was upgraded, stopped and salvaged, with no `--take-bucket`, while the other two served. It exited 0. They went on acknowledging titles, and their cluster's upgraded nodes then exited.

## Cause

The first upgraded node marks the bucket as the cluster's. A salvage took that to mean that every node keeps the note `reached` and answers its question. An earlier release does neither.

## Fix

The bucket's notes count only once every node keeps them. The node that first records the layout lists the others there, and each strikes itself out before it serves. While the salvaged metadata lists any, `salvage` names them and needs `--take-bucket`.

Asking the nodes themselves would not do: one that is cut off is as silent as one that is gone, and a salvage with `--etcd` knows no addresses.

## Test

`TestASalvageTakesABucketUnaskedOnlyOnceEveryNodeKeepsItsNotes` and `TestANodeFirstJoinsItsBucketWhileEtcdIsAtItsQuota` in internal/origin.

## Cost

The layout has a new field, and a node writes it once. A salvage also needs the flag if a node in `--peers` never served, or first did so while etcd was at its quota and has not started since. A node that is put back to an earlier release is not listed again.

## Taken out again

Every salvage into a used bucket now [needs the flag](salvage-takes-a-stopped-clusters-bucket.md#fix), so the list is gone. The first test became `TestASalvageOfAnOutsideEtcdTakesItsBucketOnlyIfToldTo`.
