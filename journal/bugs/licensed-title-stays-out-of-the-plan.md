# A licensed title stayed out of the plan after the clock was put right

Found by an independent test of the operator's tools on real processes, by a model.

## How it showed
`licensed-title-stays-out-of-the-plan`: the leader's clock had been past the end of a licence. Once it was right, the title played but had no copies, even after `replan`.

## Cause
The leader kept its catalogue until the next licence ended, and assumed that an ended one stays so. It waited for that end on a timer, which missed a step forward too.

## Fix
A catalogue is right only between the last end of a licence and the next. The leader compares the wall clock with both each second.

## Test
`TestThePlanFollowsALicenceWhenTheClockIsSet` in `internal/fleet`.

## Cost
A title leaves the plan up to a second later.
