# Lengths in days became stays of 0 s

Found by an independent test of the operator's tools.

## How it showed

A log had 0.000231481 for 20 s, as a spreadsheet gives it. Every contact was empty, nothing was said, and the report gave 100% late.

## Cause

Times were checked for a count of days, and lengths were not. Empty stays were counted before their times were rounded.

## Fix

A log whose lengths are nearly all under a second is refused. A stay of under 5 ms is dropped, and counted.

## Cost

None.

## Test

`TestLengthsThatAreFractionsOfADayAreRefused`
