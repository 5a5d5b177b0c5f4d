# A rollback was dropped when nothing could be fetched

Found by an independent test of the fleet on real processes, by a model.

## How it showed
`stalled-rollback-is-silently-dropped`: the origin's titles stalled for 70 s after an acknowledged rollback, and the plan that was to go stayed active under `settled`.

## Cause
With most sites stuck the leader planned again, knew nothing of the goal, and found the active placement best.

## Fix
Planning again is gone: see [the missing chunk](one-missing-chunk-stops-release-and-repair.md).

## Test
`TestARollbackOutlastsAnOriginThatGivesNothing` in `internal/faultsim`.

## Cost
As there.
