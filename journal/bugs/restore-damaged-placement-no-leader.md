# One lost blob stopped the fleet for good

Found by an independent test of backup and restore, by a model.

## How it showed

`restore-damaged-placement-no-leader` and `salvage-lacking-placement-no-leader`: with the active placement lost, no node ever led. `restore-damaged-ledger-stops-viewing`: with the tablets' last statements lost, every claim, export and backup failed. By reading, a lost blob of streets, traffic, forecasts or notes stopped every plan.

## Cause

The records went on naming the blob, and each reader failed until it could read it.

## Fix

`restore` and `salvage` stop keeping a blob that they lack. A blob counts as lost only if every node says so. A leader then drops a lost placement from the state and plans anew, makes the atlas and the model again, and does without the rest, which the status names. A month whose totals are lost is never given as complete; stalled-disk-wipes-the-months-viewing.md has what the first way of doing that broke.

## Test

`TestTheFleetGoesOnWithoutItsBlobsAndNamesWhatIsLost` and `TestALostPendingPlacementIsPlannedAgain` in internal/fleet.

## Cost

A term begins by reading the atlas and the model once more. The plan after a lost active placement knows nothing of what disks hold, so full ones stall it: a town of 12 full disks took 100 s, where roomy ones took under 20. An earlier leader shows a lost month as merely low.
