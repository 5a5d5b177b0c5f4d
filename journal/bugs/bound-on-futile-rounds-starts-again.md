# The bound on futile rounds started again

Left open by [the fix that made repair end](repair-never-settles.md), and listed by an independent reading. Three rounds may make room without a gain. That count was in the leader's memory, and began afresh whenever the list of slow sites changed.
So one site at the line to slow, or a run of new leaders, could keep a repair going round.

## Fix
The count is in the placement's entry in the state, under key 51, which an earlier leader ignores and drops.

To leave the slow sites out of it altogether would be wrong: one that turns fast may take chunks that it could not before, and room must be made for those.
So the count keeps the sites that have been slow in all of its rounds, and begins afresh only when that list gets shorter. Each site can cause that once.

## Tests
`TestFutileRoundsStayBounded` in internal/plan, and `TestANewLeaderGoesOnCountingRoundsThatMakeRoom` in internal/rollout.
