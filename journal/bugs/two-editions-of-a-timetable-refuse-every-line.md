# Two editions of a timetable were taken for two operators

Found by an independent test of the latest fixes to the inputs, by a model.

## How it showed

`two-editions-of-a-timetable-refuse-every-line`: buses were refused their lines. In `lapsed-lines-vanish-without-a-note`, lines that had ended were dropped with no note.

## Cause

A `route_id` in two timetables always meant two lines. Only a whole timetable that had ended was noted.

## Fix

A line with the same ID, the same name and a common stop, which has not begun and begins after the other, is a later edition. It is dropped with a note, as is a line or direction that has ended.
The first fix compared whole calendars, so editions that overlapped by a day were still two operators, and it noted only whole lines.

## Test

`TestTheEditionInForceKeepsItsLines`, `TestAnEditionThatHasNotBegunYieldsThoughTheCalendarsOverlap`, `TestALineThatHasEndedIsNamed` and `TestADirectionThatHasEndedIsNamed` in internal/cli.

## Cost

`lines` must be run again when the later edition begins. Two that both run today can't be told from two operators: their IDs are numbered, with a note, and the bare name is refused as unclear.
