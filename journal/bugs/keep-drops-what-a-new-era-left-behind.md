# A backup dropped the viewing time that a salvaged node had never had

Found by an independent test of the operator's tools, by a model.

## How it showed

A node that had been down was salvaged. The backup had a month's viewing time from after it stopped. `backup --keep 1` deleted that snapshot with no word.

## Cause

A snapshot was spared only for its titles, or for [blobs that were written off](written-off-blob-is-pruned.md). This node had never named those blobs.

## Fix

Each snapshot has a record of etcd's revision in its era, and a cluster that is founded on it keeps the record. An ended era's last snapshot is dropped only if the next began on that revision or a later one, and has its audit log.

The audit log alone would miss viewing time, which it doesn't note. Sparing every era's last snapshot would keep its titles' room after each plain restore.

## Cost

One record for each era. The spared snapshot stays until it is deleted, even if its changes were of no worth. One that c202f09c gave has no revision, and is judged by its audit log alone.

`mend` does not merge that time into the new totals. Tablets send some of it again, and totals don't say which.

## Test

`TestASnapshotIsSparedOnlyIfTheNextEraBeganOnAnEarlierState` in internal/keep/origin, which failed before.
