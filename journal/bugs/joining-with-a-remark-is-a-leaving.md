# A joining with a remark was a leaving

Found by an independent test of the latest fixes to the inputs, by a model.

## How it showed

`joining-with-a-remark-is-a-leaving`: "Roam to West End" and "Association (non-FT)" were read as leavings.

## Cause

A negating word counted anywhere in the cell.

## Fix

What follows a preposition or a mark is a remark. There only a plain ending such as "lost" counts, or a word such as "down" by itself.

Names in the list of access points [are taken out first](log-leaving-is-read-as-joining.md). With a list that has only numbers, "Roam to Lost Lane" still lost half of a log's contacts. No rule of grammar tells it from "Connection to Quay Lost". So where capitalised words after a preposition, or after "Joined", change the event, the log is refused, and `--place` gives the name. One flag settles both readings.

## Test

`TestAJoiningThatIsUndoneIsALeaving` and `TestAnUnlistedNameThatSoundsLikeAnEventIsRefusedUntilItIsGiven` in internal/importer.

## Cost

An unlisted name was still read as words if it was in lower case, began the cell, or was itself one word for an event. [Those are now refused too](unlisted-name-in-lower-case-is-an-event.md).
