# Sites that a plan had left out were emptied

Found by an independent test of the fleet on real processes, by a model.

## How it showed
- `site-back-in-mid-chain-is-erased`: a site kept 0 of its 364 intact copies, where the others kept 61%.
- `rollback-empties-a-site-that-was-down` and `rollback-empties-an-added-site`: a sound site went from over 350 copies to none, under `settled`.
- `ninth-absent-site-is-erased`: one of nine sites that had missed different releases deleted all 147.

## Cause
A plan has no share for a site that is down or unknown, and links moved such a site toward that empty share. A placement kept eight old tables, and emptied the shares on any other.

## Fix
Only retirement empties a site: `internal/plan/absent.go`. A reachable site that a goal has no cuts for keeps its lanes, raised until they fit its disk. That is done when a chain begins, and when the site
returns in one. A share on a ninth table is moved to the present one. A rollback also fits a share to a disk that has shrunk, and leaves a site that has never had a plan waiting for one.

## Test
`TestAnAccessPointThatReturnsInMidChainKeepsItsCopies`, `TestARollbackEmptiesNoAccessPointThatItsPlanLeftOut` and `TestAccessPointsOnManyOldTablesKeepTheirCopies` in `internal/plan`.
`TestRepairEndsAndNoSoundDiskIsEmptiedWhileFaultsLast` in `internal/faultsim` mixes absences, read-only disks, holds, purges, missing chunks, returning titles, resizes and rollbacks. 21 of its 40 schedules failed before these fixes.

## Cost
Such a site keeps lanes that the plan had not counted on until the next plan, and fetches their new titles. A share that moves off an old table loses the bands whose lanes have doubled or halved, and republished titles.
Each chain sums its goal's lanes once more.
