# A list that was cut short published an embargoed title

Found by an independent test of publishing, by a model.

## How it showed

`release-list-cut-in-mid-row`: a list that was still being copied ended before its last row's dates, and that title was published with none.

The same test found `licence-headings-misread` and `stamp-ignores-the-path`, which the fixes in licence-columns-ignored-silently.md and package-replaced-while-read-is-torn.md cover.

## Cause

A short row was read as one with empty cells.

## Fix

A row that has no line end refuses the list if it stops before a column that is read. A later test found that `2027-12-31` cut to `2027-12-3` was still taken, as was a cut just before a date.
So the row is also refused if it ends in a date that is empty, or whose day could have another digit.

A list that is cut at a line end, within a last column of forecasts, or between a day and its time, can't be told from a whole one.

## Test

`TestAListThatEndsBeforeADateIsRefused` in internal/cli, and `TestAListCutAnywhereInItsLastRowGivesNoOtherTerms` in internal/publish.

## Cost

A list whose last row leaves out its dates needs a line end.
