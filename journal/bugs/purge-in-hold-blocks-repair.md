# Placements went on asking for purged titles

Found by an independent test of the fleet on real processes, by a model.

## How it showed
- `purge-in-hold-blocks-repair`: 112 of 252 copies of live titles were not replaced, and the status blamed disks that were a quarter free.
- `purge-breaks-the-hold`: the held catalogue was planned and rolled out during the hold.
- `purge-stalls-pending-placement`: the other title of a release was placed after 57 s.

## Cause
The leader knew nothing of purges. It found out by stuck sites, and then either took them for stalled or planned again, for the present catalogue, hold or not.

## Fix
No placement may name a purged track. The leader asks the catalogue at each change, and before anything else replaces the newest placement by the same without those tracks. A pending one keeps its entry. Planning again is gone.

## Test
`TestAPurgeInAHoldLeavesTheOtherTitlesTheirRepair` and `TestAPurgeTakesOnlyItsTitleFromAPendingPlacement` in `internal/faultsim`.

## Wrong turns
Leaving all withdrawn titles out of repairs would have needed no word of purges. But a hold keeps them placed, and views of them go on.

## Cost
A purge of a track that some table still has costs the fleet one switch, with new tables and no filling. Such a placement has the new reason `purge`.
