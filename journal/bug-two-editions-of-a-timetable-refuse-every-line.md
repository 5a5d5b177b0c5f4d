# Two editions of a timetable were taken for two operators

Found by an independent test of the latest fixes to the inputs, by a model.

## How it showed

`two-editions-of-a-timetable-refuse-every-line`: buses were refused their lines. In `lapsed-lines-vanish-without-a-note`, lines that had ended were dropped with no note.

## Cause

A `route_id` in two timetables always meant two lines. Only a whole timetable that had ended was noted.

## Fix

A line with the same ID, the same name and a common stop, in a timetable that begins after the other ends, is a later edition. It is dropped with a note, as is a line that has ended.

## Test

`TestTheEditionInForceKeepsItsLines` and `TestALineThatHasEndedIsNamed` in internal/cli.

## Cost

`lines` must be run again when the later edition begins. Editions whose calendars overlap still count as two operators.
