# A site that was retired in maintenance was not drained

Found by an independent test of the fixes to counts and rollouts, by a model.

## How it showed

One site was away, and another was retired. Nothing moved, and `status --wait` exited 0, while the retired one had 35 chunks' only copies.

## Cause

[An earlier fix](plan-in-maintenance-moves-the-bulk.md) had every plan for a changed fleet wait for maintenance. It went by one sentence of the manual, and missed the next.

## Fix

Only more room waits. A retirement or a smaller disk is planned at once.

## Cost

Such a plan moves the bulk of those that are away, as it did before.

## Test

`TestARetirementOrASmallerDiskDoesNotWaitForMaintenance` in internal/rollout, which failed before.
