# A repair turned a single switch into a chain

Found by reading the code, by a model, and then shown in the fault simulation.

## How it showed

Three of eight sites lost power while a `--single-switch` release was pending. It went out in 13 placements.

## Cause

The repair that replaces a pending plan carries it on as a chain. Only the command's own job knew that it was to be one switch.

## Fix

The saved entry says so. The chain's next link then moves all titles. Where stand-ins have taken the room it leaves gaps, as superseding does, and last copies stay.

## Cost

One more optional field in the state. After such a cut, repair has those gaps to fill.

## Test

`TestASingleSwitchStaysOneAfterARepairHasTakenItsRoom` in internal/sim/faultsim, which failed before.
