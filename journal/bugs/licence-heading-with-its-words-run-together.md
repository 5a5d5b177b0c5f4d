# A licence date under `RightsEnd` was left out

A lead of an independent test of publishing, by a model, which was then reproduced.

## How it showed

A list with `RightsEnd` or `WindowEnd` was published with no end, if the cell was a count of days or had no year, or if the list also had `from` and `until`. With `Rights End` it was refused.

## Cause

`end`, `from` and `to` counted only as words by themselves.

## Fix

A heading is also read with a break before each capital that begins a word. After `rights` and `window` those words count in any case.

## Test

`TestAHeadingMayRunItsWordsTogether` in internal/publish.

## Cost

A column such as `ShipTo` with a number of four figures refuses a list, as `Ship to` does.

The patterns, and their tests, [have since given way to one rule](../release-list-columns.md).
