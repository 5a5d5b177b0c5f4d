# Parked buses made the night the busiest hour

Found by an independent test of the imports and the clients, by a model.

## How it showed

Ten buses' trackers went on reporting in the depot. The import chose 01:00, and the report was of ten viewers at one access point: nothing late, against the day's 2%.

## Cause

Any stretch of fixes without a gap was a drive, and counted as traffic.

## Fix

A stand of over 30 minutes within 100 m ends the drive, with a note. Dropping only paths that never move would not do, since the night and the day are one path.

## Cost

A vehicle that waits so long with passengers aboard has no viewers meanwhile.

## Test

`TestParkedVehiclesAreNoTraffic` in internal/scenario/importer, which failed before.
