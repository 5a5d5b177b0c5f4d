# Licence dates were left out, or made no sense

Found by an independent test of publishing, by a model.

## How it showed

- `licence-columns-ignored-silently`: under `Available from`, `Licence start` or `to`, dates were left out without a word, and embargoed and expired titles played.
- `licence-that-ends-before-it-begins`: a date from a list and one from a flag, or a new date and a kept one, left no time in which to watch.
- `licence-until-9999-stops-release`: `until` 9999-12-31 passed the list's check, and then stopped the release at every run.

## Cause

Unwanted columns were compared with the wanted names only if those had five letters. Dates were compared only where both came from one row. The end of the last day of 9999 is in the year 10000, which JSON can't hold.

## Fix

A row is refused if a cell that is not read may be a licence date, by its heading or, in any language, by its value. A heading that says that the month comes first is refused too, where the value would be read the other way.
`Licence.ApplyTo`, through which every change of dates goes, refuses an empty licence: in the list's check, before a title is sent, and at the commit. A time after 9999 is that year's last second.

## Tried and left

A second test broke the first pattern for days both ways: it missed long and compact forms (`licence-days-in-other-forms-still-ignored`), and took "2 Fast 2 Furious" for one (`release-list-refused-for-a-cell-that-is-no-date`). A month in words now needs a year.

Reading more headings as dates was left: `end` and `expires` may mean the last day or the first day after it.

## Test

`TestAListWithADateThatIsNotReadIsRefused` and `TestALicenceMustLeaveTimeToWatch` in internal/cli.

## Cost

A list with a column of other days, such as a premiere, is refused until the column is taken out, or the list has both `from` and `until`.

The patterns, and their tests, [have since given way to one rule](../release-list-columns.md).
