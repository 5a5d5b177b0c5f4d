# A joining with a remark was a leaving

Found by an independent test of the latest fixes to the inputs, by a model.

## How it showed

`joining-with-a-remark-is-a-leaving`: "Roam to West End" and "Association (non-FT)" were read as leavings.

## Cause

A negating word counted anywhere in the cell.

## Fix

What follows a preposition or a mark is a remark. There only a plain ending such as "lost" counts, or a word such as "down" by itself.

## Test

`TestAJoiningThatIsUndoneIsALeaving` in internal/importer.

## Cost

A name such as "Lost Lane" after "Roam to" still reads as a leaving.
