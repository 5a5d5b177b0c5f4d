# An earlier tablet's repeated report counts twice at a new leader

Found by a test that failed now and then.

## How it showed

`TestTheAllowanceAndItsCountOutlastTheLeader` sends one report twice and stops the leader. Once, on crowded cores, the month then had twice the report's bytes.

## Cause

A tablet of c202f09c tells of its cellular only in reports, and the leader knows a repeat by the IDs in its memory. The repeat was still in its node's outbox, and went to the next leader. Upgraded tablets claim their cellular in numbered statements, whose marks are saved with the count.

## Fix

None, and none was tried. It would take saving every recent report's ID with the month's count, for tablets that are yet to be upgraded, and their count can be lost in any case.

The ordinary test now lets the repeat reach the same leader. The order in which it had failed is the known-issue test.

## Cost

None.

## Test

It had a known-issue test. `TestClaimedCellularCountsOnceAcrossLeaders` has the same order with claims.

## Closed

Only c202f09c's tablets sent that figure, and a fleet now upgrades from them through aa21c153. The origin ignores it, and the month's count has claims alone. See [the bounds on counts](../bounds-on-counts.md#cellular).
