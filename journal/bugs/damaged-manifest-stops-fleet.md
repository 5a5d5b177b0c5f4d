# One damaged manifest stopped the fleet and the passengers' list

Found by an independent test of S3 and an outside etcd, by a model.

## How it showed

`damaged-manifest-stops-fleet`: after a restart no node could lead, and the list of titles gave 503.

## Cause

Reading the catalogue failed as a whole if one manifest did.

## Fix

The title is marked as unreadable. The list leaves it out, the status names it, and the planner takes its tracks from the newest placement, so it keeps its copies. Its tracks are a 404, so a rollout gives up new copies of them. Sweeps still wait, since they can't tell its chunks from garbage.

## Test

`TestATitleWhoseManifestIsLostKeepsItsCopiesAndStopsNothing` in internal/fleet.

## Cost

None.
