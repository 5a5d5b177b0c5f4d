# A plan during maintenance moved the bulk

Found by an independent test of rollouts and repair on real processes, by a model.

## How it showed

Four of 20 sites were away, and another's disk grew. The leader planned as if the four were gone for good.

## Cause

The daily plan and those for crowds waited for sites that are away. Those for a changed fleet did not.

## Fix

All three ask `Notices.holdPlans`, as the manual already said.

## Cost

A site that is added or enlarged during maintenance waits for its end, or for the daily plan, which waits a day at most.

## Test

`TestADiskThatGrowsInMaintenanceGetsItsPlanAfterwards` in internal/rollout, which failed before.
