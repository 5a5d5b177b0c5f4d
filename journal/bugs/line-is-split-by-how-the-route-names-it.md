# One line's figures were split by how each route named it

Found by an independent fault test on the real programs, by a model.

## How it showed

Three buses followed one line as `N5`, `n5` and `id:r7`, and `roadside passengers` showed three lines.

## Cause

A tablet reported the line as it was typed.

## Fix

It reports the timetable's name.

## Cost

Until a tablet has the atlas, it can only report what was typed.

## Test

`TestALineIsReportedByItsNameInTheTimetable` in tablet.
