# The same list with the same flags undid a resize

Found by an independent test of the operator's tools.

## How it showed

A list was registered with `--storage-gb 64`, and `aps add` then gave one site 1,000 GB. The same command, run again for a new row, put that site back to 64 with no word.

## Cause

Only a list's cells were compared with the last list's. A flag's value was sent as an order.

## Fix

A flag counts as the cell of each row that has none. It costs nothing.

## Test

`TestAListsFlagsUndoALaterCommandOnlyWhereTheyHaveChanged`.
