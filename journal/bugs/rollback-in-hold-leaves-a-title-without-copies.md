# A rollback in a hold left a title without copies

Found by an independent test of the core on real processes, by a model. The fix for [held titles](rollback-in-hold-strands-held-titles.md) had made it.

## How it showed
`rollback-in-hold-leaves-a-title-without-copies`: hold, withdraw, roll back, publish again, `release start`. The status was `settled`, and the title had no copy.

## Cause
The rollback was recorded as made for the catalogue from before the hold, though it left the withdrawn title out. Once that was back, the digests agreed.
Links of a chain and repairs that displace a plan each had a call against just this, and the rollback had none.

## Fix
A basis names a catalogue only if the planner had that one. This is enforced where every planning job ends, in place of the two calls.

## Test
`TestTheEndOfAHoldPlacesATitleThatARollbackFoundWithdrawn` in `internal/faultsim`.

## Cost
If the catalogue had changed in a hold when a rollback came, the hold's end brings a plan even if the change has since been undone.
