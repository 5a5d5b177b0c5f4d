# A salvage took another cluster's keys, and a working cluster's bucket

Found by an independent test of the operator's tools, by a model.

## How it showed

`salvage-takes-foreign-keys`: the salvage exited 0, and the folder could then be neither started nor salvaged. A lead from reading proved true too: a salvage of a copied folder took the bucket of the cluster that still ran.

## Cause

A salvage checked no keys, and a copy has the identity of its cluster.

## Fix

Before any change, it checks the keys as a starting node does. It also adds a question to the note `reached`, and refuses if a node writes that note anew.

## Test

`TestASalvageRefusesAnotherClustersKeys` and `TestASalvageOfACopyLeavesAWorkingClusterItsBucket` in internal/origin.

## Cost

A salvage with a bucket takes 5 s more. It does not see a cluster that is stopped, has no majority, or is of an earlier release.
