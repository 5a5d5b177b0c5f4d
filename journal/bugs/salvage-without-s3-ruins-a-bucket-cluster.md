# A salvage without `--s3` ruined a cluster with a bucket

Found by an independent test of the fixes to backups, buckets and outside etcds, by a model.

## How it showed

`salvage-without-s3-ruins-a-bucket-cluster`: the salvage exited 0, and the nodes then refused their own bucket. After a second salvage with `--take-bucket`, the cluster deleted its viewing time. No release has this.

## Cause

The salvage never compared its flags with the cluster's layout. It looked for the blobs in the empty folder, and struck them all from the catalogue.

## Fix

Before it changes anything, a salvage refuses another kind of store than the recorded one. It also refuses a bucket that holds no object, as with a slip in the prefix, and such a folder of a release that recorded no layout.

## Test

`TestASalvageRefusesOtherStoresThanItsClusters` in internal/origin.

## Cost

A salvage after the loss of a whole bucket needs `--take-bucket`.
