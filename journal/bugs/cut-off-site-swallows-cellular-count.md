# A site with no backhaul swallowed its tablets' cellular

Found by an independent fault test on the real programs, by a model.

## How it showed

A tablet beside a cut-off site played 60 MB over cellular. The site was restarted, and the origin's count stayed near 0 for good.

## Cause

A tablet took any answered hello for the delivery of its report, which the site kept only in memory.

## Fix

The count no longer rests on reports, and a tablet lets go of bytes only on the origin's own receipt. See [counting-cellular.md](../counting-cellular.md).

## Cost

That file lists them.

## Test

`TestCellularIsCountedOnceThroughStopsCopiesAndLostClaims` in tablet.
