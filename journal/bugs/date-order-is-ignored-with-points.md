# `--date-order mdy` was ignored for dates with points

Found by an independent fault test on the real programs, by a model.

## How it showed

A run on 1 February had the traffic of 2 January.

## Cause

The layout for `31.01.2027` was tried whatever the order.

## Fix

With `mdy`, such a date is read as one with slashes is.

## Cost

None.

## Test

`TestADateAndAHeadingCountTowardsATime` in internal/scenario/importer.
