# Some short licence dates were left out of a list

Found by an independent test of the fleet and its inputs, by a model.

## How it showed

Titles were published with no licence from lists with `03/2026` under `Expiry (video and audio)`, or `1 marca`, `1st March` or `1 de marzo` under `Expiry`. Most had been refused until the change that let `5.1` pass under `Available audio`.

## Cause

That change excused every cell under a heading that ends in a word for sound, and closed the list of months. Ordinals and "de" were never allowed for in a day without its year.

## Fix

Only the figures of a sound format are excused, and only under a heading of what is available. After a number, a word need only begin as a month does. Under a heading that is surely of a time, a number with any one word is refused, so no list of months decides there.

That fix, and the one for headings such as `RightsEnd`, caused `list-with-no-date-is-refused`, which an independent test of publishing found, by a model: `DD5.1`, `12 markets`, `1080p` and `00:01:32.500` were taken for dates. A month must again be a whole word, unless the cell is just a day, that word and figures, under another heading than `Available in`. A narrower rule let `1 marca 00:00` and `1 Ramadan 1448` through, which the next test found as `licence-day-with-a-time-passes`. Picture sizes and clock times are left out. `TestACellThatOnlyResemblesADateIsLeftOut` shows it.

## Test

`TestADayWithoutItsYearIsRefusedUnderALicencesHeading` in internal/publish.

## Cost

`30 days` under `Expires after` is refused too. Under a heading such as `Available from`, which may also hold `Studio 4`, a day with no year is still known only by its month: `1 lipca` passed there. [All these rules have since been deleted](../release-list-columns.md).
