# A point between thousands was read as a decimal point

Found by an independent test of lists, by a model.

## How it showed

`release-list-thousands-point`: in a list with semicolons, forecasts of 12.500 and 1.200 became 12.5 and 1.2, below a film with 40.

## Cause

Only a comma was ever suspected of separating thousands.

## Fix

A table is refused if a number reads both ways, and no other number in it shows that its points are decimal. Programs write tables with commas and three decimals, so there the number must also end in 0, beside numbers with no point.

That refused logs with tabs or semicolons whose seconds had three decimals, such as 12.347. A column in which every number has a point, and not all end in 0, is now read as decimals. Forecasts are not, since 12.347 and 1.250 are likelier views than fractions.

## Test

`TestAPointThatMaySeparateThousandsIsRefused` and `TestThreeDecimalsInEveryRowAreDecimals` in internal/table.

## Cost

A table with semicolons whose only fractions have three decimals, such as 1.125 beside 900, is refused until one is written otherwise. A column of whole numbers that are all above 999 and all grouped with points is read as decimals, unless it has forecasts or the table has a decimal comma.
