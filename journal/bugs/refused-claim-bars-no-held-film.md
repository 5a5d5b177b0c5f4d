# A held film played on after the origin had refused its tablet

Found by an independent test of the tablet.

## How it showed

The origin answered a claim of viewing time with 403, since the tablet was revoked. The held film played on, and `/readyz` said 200.

## Cause

Only look-ups and chunks passed the origin's refusal on. Claims, reports and check-ins dropped it.

## Fix

The client that goes over cellular tells the tablet of every 403, whichever call has met it.

## Cost

None.

## Test

`TestAnyCallOverCellularMayShowThatTheTabletIsRevoked` in tablet.
