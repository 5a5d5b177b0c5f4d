# A tablet's stop lost its cellular from the fleet's count

Found by an independent fault test on the real programs, by a model.

## How it showed

A tablet played 20 MB over cellular and was stopped in order, three times. Its own count had 60 MB, and the origin's had none, so an allowance of 30 MB set no ration.

## Cause

The month's count was the sum of passengers' reports. Those wait in memory at the tablet, the access point and the origin's node, and nobody acknowledges them once they are saved.

## Fix

Cellular has a meter in the spool, as viewing time has, which is claimed until the origin's signed receipt covers it. See [counting-cellular.md](../counting-cellular.md).

## Cost

That file lists them.

## Test

`TestCellularIsCountedOnceThroughStopsCopiesAndLostClaims` in tablet.
