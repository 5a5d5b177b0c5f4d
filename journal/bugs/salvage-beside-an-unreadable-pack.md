# Viewing time stopped after a salvage beside an unreadable pack

Found by an independent test of salvage, by a model.

## How it showed

One node of three had a pack in `blobs/` that it could not open, and had healed. After `salvage --etcd`, `roadside viewing` failed for good.

## Cause

The search for the latest save needed every node to have read every pack. It also waited for the catalogue to drop its lost blobs, and no blob is surely lost while a pack can't be read.

## Fix

Every node must answer, but only a majority must have read all their packs, since each save is on a majority. With fewer, as on a lone node, the error names the nodes and the remedy. Viewing time no longer waits for lost blobs to be dropped: only sweeps do.

## Test

`TestViewingGoesOnAfterASalvageBesideOneNodesUnreadablePack` and `TestALoneSalvagedNodeNamesTheRemedyForItsUnreadablePack` in internal/fleet.

## Cost

The answer of the nodes' route for listing has a new form. No release had that route.
