# `--utc-offset` was ignored for seconds since 1970, and under `timestamp_utc`

Found by an independent fault test on the real programs, by a model.

## How it showed

In a city at -05:00, a run at 17:10 had the buses and trams of noon.

## Cause

Only a zone in the cell counted as one.

## Fix

Both are in UTC, and go through [the same rules](utc-offset-shifts-local-times.md) as a time that ends in `Z`.

## Cost

None.

## Test

`TestTimesAreTakenAtTheirLocalHourOrRefused` and `TestADateAndAHeadingCountTowardsATime` in internal/scenario/importer.
