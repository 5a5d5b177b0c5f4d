# Whole copies of the smallest rung lay on a quarter of the quiet sites

Found by an independent test of the fleet on real processes, by a model.

## How it showed
`smallest-rung-on-few-sites`: 6 of 32 sites had all 1,440 only copies.

## Cause
Hosts were dealt with a stride of four from lane to lane, which misses three in four sites whenever four divides their number.

## Fix
Where the stride shares a factor with the number of sites, each round begins one site further on.

## Test
`TestFirstRelayCopiesGoRoundAllQuietSites` in `internal/plan`.

## Wrong turns
A stride of one changed the plans of every fleet, also those that were spread well. On the plan that this gave, `TestFillingByLanesAgreesWithRealHolders` failed: the simulator took 7% longer than real holders, where 6% is allowed
and it is within 2% otherwise. That test has 75 quiet sites, so its plan is now as before. The simulator's agreement thus depends on the plan more than that test shows.

## Cost
With an even number of quiet sites, new plans differ a little from those that the figures were measured on. Relay copies in place stay where they are.
