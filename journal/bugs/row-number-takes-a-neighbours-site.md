# An export's row number took a neighbour's site

Found by an independent test of the operator's tools.

## How it showed

Sites were registered as 1, 2 and 3. A list had a new one, 4, at 34 m from site 1, and with the `objectid` 1. Site 1 was moved and resized, and 4 was not registered.

## Cause

A number in another column was passed over only beyond 50 m.

## Fix

It now names nothing at any distance, as the manual said.

## Cost

None.

## Test

`TestAnExportsCountOfItsRowsNamesNoNeighbour` in internal/scenario/importer.
