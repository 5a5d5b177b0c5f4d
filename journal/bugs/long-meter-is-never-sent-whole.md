# A tablet that restarted often never sent all of a long meter

Found by a reading of the code, by a model.

## How it showed

In a unit test, a meter with 500 titles had the same 48 sent at each start, and the rest never.

## Cause

A claim closed one statement, the next came five minutes later, and an earlier run's file is never written again.

## Fix

A claim closes all four statements. A receipt also settles the open entries that it covers, and the next claim then follows at once.

## Cost

None.

## Test

`TestATabletThatRestartsOftenSendsAllOfALongMeter` in tablet.
