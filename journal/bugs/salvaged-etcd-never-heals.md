# A salvaged outside etcd never healed

Found by an independent test of the operator's tools, by a model.

## How it showed

`salvaged-etcd-never-heals`: no node was healed again, and every backup failed. With viewing time, the search for the latest save had already ended that. It still showed with forecasts that were changed after the snapshot.

## Cause

The catalogue named blobs that had been swept since its snapshot.

## Fix

At the end of any salvage, the leader drops the blobs that every node confirms to be lost. The forecasts themselves were [another bug](salvage-loses-changed-settings.md).

## Test

`TestASalvagedEtcdLetsGoOfBlobsThatWereSweptSinceItsSnapshot` in internal/fleet.

## Cost

The leader reads each blob once more after a salvage.
