# Unchanged chunks of a republish were dropped and fetched again

Found by an independent test of the fleet on real processes, by a model.

## How it showed
- `site-down-in-republish-ends-empty`: a site that had missed a republish went from 364 copies to none.
- `cut-in-republish-drops-unchanged-chunks`: after a loss in a republish, nine sites needed 609 chunks and fetched 1,613.

## Cause
Only shares on the active table counted for their heirs, and only in a plan, not in a repair that takes a plan's place. The returned site then seemed to need far more than the others, and holding it back
raised its cut-offs by two octaves.

## Fix
A returning share is matched with the heirs of its own table, and a repair that begins a chain starts with heirs. No site is held back on its return, and none by over a quarter of what it has.

## Test
`TestAnAccessPointThatMissedARepublishKeepsItsUnchangedChunks` and `TestARepairThatDisplacesARepublishKeepsTheUnchangedChunks` in `internal/plan`.

## Cost
The job that takes a site back reads the manifests of the tracks that have left its table, if any title was republished. A single switch that needed more holding back is now refused for lack of room.
