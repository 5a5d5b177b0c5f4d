# One vehicle in UTC shifted local time

Found by an independent test of the latest fixes to the inputs, by a model.

## How it showed

`one-bus-in-utc-shifts-the-start`: `--start 17:10` took the traffic of 18:10.

## Cause

The last row that was read set the offset of its quarter of an hour.

## Fix

The offset that most rows name counts. UTC has no say within a day of where it stands beside another offset.

## Test

`TestOneVehicleInUTCLeavesLocalTimeAlone` in internal/importer.

## Cost

Where local time is UTC, a vehicle that writes another offset sets the clock.
