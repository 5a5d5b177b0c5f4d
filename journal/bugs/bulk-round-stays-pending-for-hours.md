# A round of bulk repair stayed pending for hours

Found in [a simulated whole day](../steps.md#whole-days): a round of 1.2 TB was pending for eight hours, and what the quiet sites had filled in its first hour was not offered.

## Cause
Every deadline of a round was conditional: on two thirds of its bytes, on other work that waits, or on a change in the fleet. With most bytes on a few busy sites, none applied.

## Fix
Any round of repair ends after 30 minutes, and the next asks for the rest. The time is in the state, so a new leader keeps it.
A site that is not stuck brings a chunk at least every 5 minutes, so each such round gains copies.

## Cost
One more switch for each half hour of a long repair, which is about 12 s of filling.

## Test
`TestABulkRoundEndsThoughABusySiteHasMostOfItsBytes`, in internal/rollout.
