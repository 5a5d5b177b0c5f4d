# A second passenger counted as late

Found by an independent test of the planning tools and their inputs, by a model.

## How it showed

`sim-counts-a-second-passenger-as-late`: with two views at once on each vehicle, a third of the chunks were late, and nobody stalled.

## Cause

A vehicle has one tablet, whose view ends when the next begins. Nothing checked that a scenario's views are apart.

## Fix

Live views that overlap by more than a chunk are refused, as contacts are. A first attempt stopped scoring a view where it is cut. That changed what `late_share` means, and dropped a passenger in silence.

## Test

`TestASecondPassengerOnOneVehicleIsRefused` in internal/scenario.

## Cost

Such scenarios need a vehicle for each tablet.
