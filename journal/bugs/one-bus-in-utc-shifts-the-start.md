# One vehicle in UTC shifted local time

Found by an independent test of the latest fixes to the inputs, by a model.

## How it showed

`one-bus-in-utc-shifts-the-start`: `--start 17:10` took the traffic of 18:10.

## Cause

The last row that was read set the offset of its quarter of an hour.

## Fix

The offset that most rows name counts. UTC has no say within a day of where it stands beside another offset.

That was wrong where local time is UTC: one foreign vehicle in four made `--start 17:10` take the traffic of 16:10. The same file could be a city at +01:00 whose devices mostly write UTC. So a file that is mostly in UTC, beside another offset, is refused if a date or start is asked for, and `--utc-offset` settles it.

## Test

`TestOneVehicleInUTCLeavesLocalTimeAlone` and `TestAFileThatIsMostlyInUTCBesideAnotherZoneNeedsItsOffset` in internal/importer.

## Cost

Where half of a file's times or more name other zones than the city's own, it needed the flag and didn't say so. [That is now refused](utc-offset-shifts-local-times.md).
