# The leader's wrong clock filed viewing and cellular in another month

Found by an independent fault test.

## How it showed

Only the leader's clock was 40 days behind. The month's count got 3 kB of 10 MB, and most of the viewing went to an export that had long been paid. Audit entries had such dates too.

## Cause

These still read the node's own clock, and not that of most nodes.

## Fix

They go by most nodes. That clock can be set back, so the limits on how fast viewing counts now move with it.

## Cost

None.

## Test

`TestTheMonthGoesByTheClockOfMostNodes`
