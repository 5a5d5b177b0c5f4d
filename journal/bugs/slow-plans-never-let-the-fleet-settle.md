# Plans that outlasted their interval never let the fleet settle

Found by `TestCluster/plans_learn_from_reports` on a starved machine.

## How it showed

With six copies of that test on two busy cores, 3 of 12 runs failed. The status said "planning" for 90 s, and was never settled.

## Cause

`--replan-every` counts from a plan's start. It was 2 s there, and each plan took about 2.3, so the next was due before the last had ended.

## Fix

After a plan from measured traffic, no plan counts as too old for as long again as that one took. Changes of titles or sites don't wait for this.

Counting the interval from a plan's end would have moved the daily plan to a later hour each day.

## Cost

None, unless a plan takes over half of the interval.

## Test

`TestAFleetSettlesBetweenPlansThatOutlastTheirInterval` in internal/rollout, which failed before. The test that found it is unchanged.
