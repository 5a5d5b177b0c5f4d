# The end of one hold lifted the next

Found by an independent test of the operator's commands, by a model.

## How it showed

`hold-is-lifted-by-an-earlier-start`: a hold was acknowledged during `release start --deadline`. In about 5% of rounds the audit log ended with it, and nothing was held.
After a long plan it was the other way round: the hold stood, and the log ended with the start.

## Cause

The start was two transactions, the placement and then the settings, and was logged at the first. The check between them passes any command whose mark is under 2 s old.

## Fix

One transaction makes the placement pending and ends the hold. The leader counts the holds that begin. If one has during the planning, it stands, and the command is logged as what it did, a `replan`.

`load` had the same gap between its sites and its forecasts, and can't be one transaction. Its last step is now refused if the log has forecasts after its own entry, however young its mark is.

## Test

`TestAReleaseThatIsRolledOutIsAcknowledgedAndLeavesTheNextHold` and `TestALoadUndoesNoForecastThatIsSetInItsMidst` in internal/fleet.
The find's script takes every entry of the log for a `hold`, and stops at the `replan`. With that filtered out it fails before the fix, in 7 of 150 rounds and 5 of 10, and passes after.

## Cost

The start's commit waits for a change of the settings that is under way, and the rollout waits with it. A `load` that is refused so has written its sites, and must be given again.
