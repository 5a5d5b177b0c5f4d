# A second crowd took the first one's deadline

Found by an independent test of rollouts and repair on real processes, by a model.

## How it showed

In a hold, one crowd was announced for 20 minutes later, and then one for the next day. Their plan was given 6 hours.

## Cause

Only the start of the event that had come into view last was kept.

## Fix

The plan is to end by the soonest start of all that the last plan did not allow for.

## Cost

None.

## Test

`TestAPlanIsInTimeForTheSoonestOfItsCrowds` in internal/rollout, which failed before.
