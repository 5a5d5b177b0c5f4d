# Seconds of the day lost their date

Found by an independent fault test on the real programs, by a model.

## How it showed

A trace with `date` and `at_s` had five days laid over each other, so the run had 50 vehicles for 10.

## Cause

A number under a heading with a unit counted from any start, and the date was never added.

## Fix

Beside a date, it counts from that midnight. One of 48 hours or more is refused.

## Cost

A file whose seconds count from another start must lose its column of dates.

## Test

`TestADateAndAHeadingCountTowardsATime` in internal/scenario/importer.
