# A step that ranked anew forgot whom it had left out

Found by the [seeded small cities](../last-copies.md), in one of 1,000.

## How it showed

A sound site ended with no share, and the status was `settled`.

## Cause

A retirement or a shrunk disk in mid-release makes the next step a whole new plan, without the sites that are down. The state kept the fleet and the disks of the plan before. So neither that site's return nor the disk's growing again brought a plan.

## Fix

Such a step records the fleet and the disks that it was made for, as any other plan does.

## Cost

None.

## Test

`TestASiteThatIsDownWhenStepsRankAnewGetsAPlanOnItsReturn` in internal/sim/faultsim, which failed before.
