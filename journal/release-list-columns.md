# A release list's other columns

## The problem

A licence date in a column that `publish` doesn't read is dropped, and the title opens at once. Lists also carry harmless columns, such as a genre.

## What was tried

| rule | what an independent test, by a model, then found |
| --- | --- |
| Warn of headings that resemble `until` | `Available from`, `Licence start` and `to` passed in silence: [the first fix](bugs/licence-columns-ignored-silently.md) |
| Refuse a cell that looks like a date | Long and compact days were missed, and "2 Fast 2 Furious" was one |
| Month names in eight languages | [`marvel-01` and `5.1` were dates](bugs/list-refused-for-cells-that-are-no-dates.md) |
| Excuse sound formats, sizes and clock times | [`1 marca` and `03/2026` passed](bugs/licence-date-passes-unnoticed.md), and then `DD5.1` was refused |
| Split headings at capitals | [`RightsEnd` was caught](bugs/licence-heading-with-its-words-run-together.md), and `ShipTo` with it |
| All of those, in 17 patterns | `Embargo: TBC`, `Available from: July` and `Release date: 1 July` opened at once |
| Judge the heading alone (a throwaway patch) | It refused `never`, and a list of headings is as open-ended as one of months |

The wrong guess throughout was that an embargo has a form. `TBC` has no digit, and "not before the premiere" can stand under `Notes`.

## The choice

A value in a column that is not read refuses the list, unless `--ignore-column` names the column. The refusal shows each such value in the row, and the flags to paste. An empty column loses nothing, and passes.
All 17 patterns are gone. A remark in brackets after `from` or `until` must be one of a few that say what is done anyway, such as `(UTC)`: two patterns had looked for "month first" there, and missed `(PST)` and `(exclusive)`.

`TestAListsUnknownColumnIsRefusedUnlessItIsIgnored` and `TestADayIsNotReadAgainstItsHeading` are in internal/publish.

## Cost

A nightly job whose list has a genre needs a flag, once. A column that is ignored stays ignored if somebody later writes an embargo into it.
