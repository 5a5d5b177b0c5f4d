# The first placement waited for dead sites for ever

Found by an independent test of the fleet on real processes, by a model.

## How it showed
`first-placement-waits-for-dead-sites`: 90 s after five sites had joined in place of a retired one, they held nothing.

## Cause
The first placement was never superseded while most of its sites were down, and nothing is planned while one is pending.

## Fix
It waits only for a grace period, not for retired sites, and not once another site is up.

## Test
`TestAFirstPlacementDoesNotWaitForTheDeadOnceOthersHaveCome` in `internal/faultsim`.

## Cost
The first active placement may then have few copies, until the plan that follows.
