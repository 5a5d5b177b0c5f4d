# The sizes of disks were known only to one leader

Found by an independent test of the fleet on real processes, by a model.

## How it showed
- `resize-forgotten-by-new-leader`: a site stayed at 7.1 MB on a quota of 4, under `settled`.
- `plan-before-all-have-reconnected`: a plan filled three disks to the last byte, and left a shortfall with no site lost.
- `larger-disk-stays-unused`: a doubled disk stayed half empty.

## Cause
Resizes were two counters in memory, and a site that a new leader had yet to hear had its registered size. A plan for a larger disk had to pass the threshold for a change in traffic.

## Fix
Each plan stores the sizes that it was made for. A resize is a difference from those, an unheard site has its stored size, and a plan for a disk that has grown always goes out.

## Test
`TestAResizeOutlastsTheLeader` and `TestANewLeaderPlansForTheRealDiskOfASiteThatItHasYetToHear` in `internal/faultsim`.

## Cost
The rollout state has a new optional field: 24 kB for 12,000 sites, and twice that while a placement is pending. A change of under a tenth in a registered size no longer brings a plan.
