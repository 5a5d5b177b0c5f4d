# A list that was cut short published an embargoed title

Found by an independent test of publishing, by a model.

## How it showed

`release-list-cut-in-mid-row`: a list that was still being copied ended before its last row's dates, and that title was published with none.

The same test found `licence-headings-misread` and `stamp-ignores-the-path`, which the fixes in bug-licence-columns-ignored-silently.md and bug-package-replaced-while-read-is-torn.md cover.

## Cause

A short row was read as one with empty cells.

## Fix

A row that has no line end, and stops before `from` or `until`, refuses the list. A list that is cut just after a comma or a line end can't be told from a whole one.

## Test

`TestAListThatEndsBeforeADateIsRefused` in internal/cli.

## Cost

A typed list whose last row leaves out its dates needs a line end.
