# Licence dates were passed over, or read against their heading

Found by an independent test of the clients, by a model. The second was a lead of that test.

## How it showed

`expiry-with-a-short-year-is-ignored`: a list with `1 Mar 20` or `Mar-20` under `Expiry` was published, and its expired titles played.
`03.01.2027` under `Until (month.day.year)` was read as 3 January.

## Cause

A cell counted as a date only with a year of four figures, or in one short form. A heading's order was understood only as letters, such as `MM.DD`.

## Fix

A month in words with a short year is a date under any heading. Under a licence's heading, so is any part of one, such as `3/20`, `1 Mar` or `Q1 20`.
A day with dots is refused if its heading places the month anywhere but after the day, or says that it is American.

## Test

`TestAListWithADateInAShortFormIsRefused` and `TestADayIsNotReadAgainstItsHeading` in internal/publish.

## Cost

A fraction such as `1.5` under `Start` may be a day, and refuses the list.
