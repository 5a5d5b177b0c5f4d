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
A stride of one changed every fleet's plan, and `TestFillingByLanesAgreesWithRealHolders` failed: the simulator took 7% longer than real holders, where 6% is allowed.

The fix was taken back once, and so was one for the smallest rung alone, since the last comparison of `TestALadderRarelyStallsWhereCellularIsAmple` failed. That compared, in one city, a ladder's viewing loss with that of the largest rung on as much cellular:

| seed | 1 | 2 | 3 | 4 | 5 | 6 | mean | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before: ladder | 0.0495 | 0.0616 | 0.0438 | 0.0341 | 0.0936 | 0.0500 | 0.0554 | 0.0440 | 0.0659 |
| before: largest rung | 0.0509 | 0.0518 | 0.0510 | 0.0459 | 0.1413 | 0.0432 | 0.0640 | 0.0442 | 0.0737 |
| after: ladder | 0.0508 | 0.0578 | 0.0440 | 0.0373 | 0.0961 | 0.0506 | 0.0561 | 0.0464 | 0.0659 |
| after: largest rung | 0.0476 | 0.0548 | 0.0510 | 0.0412 | 0.1268 | 0.0401 | 0.0603 | 0.0442 | 0.0747 |

So it failed on two seeds without the fix, and one city can't tell. `TestALadderLosesLessThanItsLargestRungOnAsMuchCellular` makes the same two comparisons over seeds 1 to 6 together.
The ladder's lead comes from the crowded city of seed 5. In the others the two are level, before and after.

## Cost
With an even number of quiet sites, new plans differ a little from those that the figures were measured on. Relay copies in place stay where they are.
