# A retired site that had been replaced still cancelled the grace period

Found by an independent test of the fleet on real processes, by a model.

## How it showed
`replaced-retired-site-cancels-all-grace`: for the rest of a hold, any outage started the bulk of a repair at once.

## Cause
No grace period ran while a retired site was named by the plan, which it is until the next one, even with an empty share.

## Fix
Only a retired site that still has its share lifts the grace period of others, or is listed as retiring.

## Test
`TestAReplacedRetiredSiteLeavesOthersTheirGrace` in `internal/faultsim`.

## Cost
None.
