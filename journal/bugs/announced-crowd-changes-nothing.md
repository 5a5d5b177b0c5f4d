# An announced crowd changed nothing

Found by an independent test of rollouts on real processes, by a model.

## How it showed

A crowd was announced at one site of 30. The leader planned, kept the old placement, and said `settled`.

## Cause

A plan went out only if it cut the whole city's miss share, which takes airtime to be plenty. Any plan counted as the crowd's all the same, and by reading so did a rollback.

## Fix

The planner is told that the plan is owed. At the crowd's sites it favours the smaller rungs as much as the copies in place. A rollback leaves the plan due.

| the plan | the lowest rung's part of the site | what the site fetches, of its share |
| --- | --- | --- |
| none | 0.02 | 0 |
| owed, with the usual inertia. This was the first guess | 0.07 | not measured |
| owed, with the smaller rungs favoured too. Chosen | 0.22 | 0.31 |
| from nothing | 0.32 | 0.66 |

Two thirds of a real disk take 15 hours of backhaul, so a plan from nothing would leave the site half empty when the crowd comes.

## Other ways to lose an event

- Its plan waited for any site that was away, which can outlast the crowd. A plan now [has shares for those](release-in-maintenance-places-fewer-chunks.md), so it goes at once. `TestACrowdBringsOnePlanInTimeForIt` asked for the wait, and now asks for the plan.
- It waited up to an hour for a pending step of a release's rest. It now takes its place: `TestACrowdDoesNotWaitForAStepOfTheRest` in internal/sim/faultsim, which failed before.
- It still waits for a hold or a release, but the status now says so: `TestACrowdThatAHoldKeepsWaitingIsReported` in internal/rollout/fleet.

## Cost

Each announced crowd or closure now costs at least one placement.

## Tests

`TestACrowdAtOneSiteGetsItsPlan` in internal/plan, which failed before, and `TestOnlyAPlanThatIsMadeForACrowdSettlesIt` in internal/rollout.
