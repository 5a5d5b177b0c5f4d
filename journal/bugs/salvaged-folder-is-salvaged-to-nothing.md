# A second salvage destroyed the last catalogue

Found by an independent test of the operator's tools, by a model.

## How it showed

`salvaged-folder-is-salvaged-to-nothing`: empty nodes founded a cluster while the salvaged folder was on its way to node 1. The folder joined it, and the salvage that the nodes then advised left no titles.

## Cause

A folder with a staged catalogue joined any cluster. A salvage overwrote both `restore.cbor` and `etcd.replaced/`.

## Fix

Such a folder rejoins only the founding that it pledged to, and on another node than the first it pledges to no blank one. A salvage replaces a staged catalogue only with that of the same cluster, and keeps etcd's files under a new name each time.

## Test

`TestASalvagedFolderJoinsNoClusterThatWasFoundedWithoutIt` and `TestASalvageReplacesOnlyWhatItsOwnClusterHasStaged` in internal/origin. The refusal to pledge has no test of its own.

## Cost

Each salvage leaves a copy of etcd's files.
