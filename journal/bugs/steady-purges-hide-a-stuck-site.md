# Steady purges hid a stuck site

A lead from an independent test of the fleet, by a model.

## How it showed
In the fault simulation, with a purge every 25 s in a hold, a pending release waited for a site that took no chunk, or no order, until the purges stopped.

## Cause
Each purge gives everybody a new share, which began the 45 s of `stuck` again.

## Fix
A site that has filled nothing since before the purge keeps its time, and has only the 5 s to answer.

## Test
`TestSteadyPurgesDoNotHideAStuckSite` in `internal/faultsim`.

## Cost
None. A step still needs some seconds between two purges to end.
