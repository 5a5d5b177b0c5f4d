# A newer list paired rows with the wrong sites

Found by an independent test of the planning tools and their inputs, by a model.

## How it showed

`aps-list-registers-a-moved-site-twice`: moved sites were registered again under an export's own IDs. `aps-list-gives-a-site-its-neighbours-name`: after a survey, West's row was taken for East.
`aps-list-revives-a-retired-site`: a renamed site that was retired came back as a new one.

## Cause

The code departed from the manual's table in three places. Far away it looked at one column only, it put a position before a name, and it took any other name on a retired mast for a replacement.

## Fix

The pairings follow the table, in its order.

## Test

`TestANewerListMovesAndDoublesNothing` and `TestAnotherNameOnARetiredMastIsNewOnlyIfTheOperatorSaysSo` in internal/importer. The second replaces a test that required the exception for retired masts.

## Cost

A replacement on a retired mast needs `--match name`, once.
