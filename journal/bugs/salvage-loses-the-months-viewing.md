# `salvage --etcd` lost the month's viewing time

Found by an independent test of the fixes to outside etcds, by a model.

## How it showed

A snapshot of an outside etcd was put back after more had been watched, and salvaged. The whole month was then lost, though the disks held it. A salvage of an older folder beside a bucket lost what came after that folder in the same way.

## Cause

Each save replaces the month's blob, and the old one is swept within minutes. So the snapshot named totals that were gone, and the later ones did not say which month they were of.

## Fix

The last blob of each save, which has the meters' marks, also names every month's totals, with the era and etcd's revision. A salvage stops all sweeps of blobs. The leader lists every node's blobs, goes on from the latest save, and only then lets sweeps run. Totals and marks are of one save, so nothing counts twice.

To search within `salvage` would have seen one disk only, which may have missed the latest saves.

## Test

`TestASalvageOfAnOlderSnapshotGoesOnFromTheLatestViewingTimeOnAnyDisk` and `TestASalvageOfAnOlderFolderGoesOnFromTheBucketsViewingTime` in internal/fleet.

## Cost

A new route between nodes, and a read of etcd in each save. After a salvage the leader reads every blob once, and takes and gives no viewing time until every node has answered. Tablets keep theirs meanwhile. A save by an earlier release can't be found this way.
