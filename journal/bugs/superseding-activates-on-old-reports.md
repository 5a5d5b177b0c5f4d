# A superseding placement became active with a required copy missing

Found by the fault simulation, once [its checker was mended](check-passes-activation-on-a-wiped-disk.md).

## How it showed
In seeds 35, 100 and 115 a disk reported ready and lost copies. A placement that superseded the pending one then required it, and became active.

## Cause
That placement took over the state from which reports count, along with the time that the step had had.

## Fix
Reports count only from a placement's own proposal. One that does not answer is left out of the next. From the second superseding placement on, the last few get only a second more than the rest.

## Test
`TestASupersedingPlacementActivatesOnlyOnNewReports` and `TestAStepThatWasSupersededTwiceWaitsOnlyBrieflyForAFew` in `internal/rollout`, and `TestSchedules` in `internal/faultsim`.

## Wrong turns
New reports alone broke two tests, and were given up once for that.

- `TestARolloutEndsUnderSteadyFailures`: each placement waited 10 s for a dead site, in which three more died. Waits of 2.5, 1 and 0.5 s differed little, since making the placement takes as long.
  Of 1,000 releases the longest took 1,494 s with 2.5, and 1,320 s with 1, where 1,500 are allowed.
- `TestALossInterruptsAPendingPlanAndKeepsItsCopies` had passed by luck. A round of a single chunk counted as all on a handful, and was cut short just before that chunk came.
  A step that should take less than the leader's patience now gets its expected time too.

## Cost
Each superseding placement waits for one more order and report of the whole fleet, about a second in the simulation. Where one of 30 sites fails every 3 s, a step takes three of them in place of one,
and a release a mean of 320 s (1,000 seeds) in place of 152 (150 seeds). A sound site that is over a second late in such a step is unconfirmed until the next repair.
