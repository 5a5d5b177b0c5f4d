# Backups failed for good after a salvage beside an unreadable pack

Found by an independent test of the stores, by a model.

## How it showed

One node of three had a pack in `blobs/` that it could not open, and an older etcd was salvaged. `roadside backup` then failed, and named blobs that had been deleted since the snapshot. In a test in which the active placement was one of those, no node could lead.

## Cause

A salvage let go only of blobs that every node was sure to lack. A node with an unreadable pack is sure of none.

## Fix

After a salvage, a blob that can be made anew, or that nothing needs, is lost if the search's listing lacks it. That takes every node's answer, and a majority that have read all their packs. It replaces the deletion of just those blobs that a later save had replaced. Notes of traffic that the search can't find are dropped too.

The same rule for every blob would be simpler, and wrong: the majority may be on empty folders. So a setting or viewing time that is still in use waits until the pack is mended or moved away.

## Test

`TestPlansAndBackupsGoOnAfterASalvageBesideOneNodesUnreadablePack` in internal/fleet. `TestASalvageLetsGoOfNoSettingThatMayBeInAnUnreadablePack` fails with the simpler rule.

## Cost

One listing of the nodes' blobs for each blob that is in doubt, until the salvage has ended.
