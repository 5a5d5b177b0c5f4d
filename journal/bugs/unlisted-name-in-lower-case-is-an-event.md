# An unlisted name was still read as the event, in three forms

Known from [an earlier fix](joining-with-a-remark-is-a-leaving.md), by a model.

## How it showed

In a test, "roam to lost lane", "Bus Stop 4: client associated" and "Roam to Stop" were leavings, if the list lacked those names.

## Cause

Only capitalised words after a preposition were suspected of being a name.

## Fix

So are any words that say what was joined, and capitalised ones that head the cell. If they change the event, the log is refused until `--place` gives the name.

## Cost

"connection to quay lost" now needs the name too, if the list lacks it. Free text has no end of forms, so the sure remedy is a list with the names that the log uses.

## Test

`TestAnUnlistedNameThatSoundsLikeAnEventIsRefusedUntilItIsGiven` in internal/scenario/importer.
