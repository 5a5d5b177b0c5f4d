# A point between thousands was read as a decimal point

Found by an independent test of lists, by a model.

## How it showed

`release-list-thousands-point`: in a list with semicolons, forecasts of 12.500 and 1.200 became 12.5 and 1.2, below a film with 40.

## Cause

Only a comma was ever suspected of separating thousands.

## Fix

A table is refused if a number reads both ways, and no other number in it shows that its points are decimal. Programs write tables with commas and three decimals, so there the number must also end in 0, beside numbers with no point.

That refused logs with tabs or semicolons whose seconds had three decimals, such as 12.347, so for a time a column with a point in every number was read as decimals. That was a guess: a log whose stays were all 1.201 to 1.230 seconds, meaning twenty minutes, was imported as stays of a second. It is deleted. A real log of fractions nearly always has a number under 1 or over 999, which settles it, and `--decimal-point` settles a short one. A coordinate's point is always decimal.

A release list's forecasts get no benefit of the doubt from commas either, since some spreadsheets save every locale with those. And in a list of sites, coordinates no longer vouch for a disk of 2.000 GB beside one of 200.

## Test

`TestAPointThatMaySeparateThousandsIsRefused` and `TestThreeDecimalsInEveryRowMayBeThousands` in internal/table, and `TestCoordinatesDoNotShowThatADisksPointIsDecimal` in internal/importer.

## Cost

A table with semicolons whose only fractions have three decimals, such as 1.125, is refused until one is written otherwise. Between commas, 1.234 in any other column is a decimal, as the scenario's format says.
