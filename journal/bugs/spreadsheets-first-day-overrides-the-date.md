# A spreadsheet's first day overrode the column of dates

Found by an independent test of the operator's tools.

## How it showed

A table had a `date`, and times saved as `1899-12-30 17:00:00`. All of its days were imported as that one.

## Cause

A time that has a day never takes the date's. Spreadsheets and some databases give their first day to a time that has none.

## Fix

Beside a date, a row whose time is in the years 1899 to 1904 can't be read. As with any such rows, a few are dropped with a note, and more refuse the table.

## Not covered

Times on `1970-01-01` are read as they stand, since a tracker that has no fix writes those too.

## Cost

None.

## Test

`TestADateAndAHeadingCountTowardsATime` in internal/scenario/importer.
