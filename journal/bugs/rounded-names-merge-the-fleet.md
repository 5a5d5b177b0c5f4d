# Names that a spreadsheet had rounded merged a fleet

Found by an independent test of the operator's tools.

## How it showed

Traces whose IMEIs had become `3.52099E+14` were imported as one vehicle in place of twelve.

## Cause

Any text was taken for a name.

## Fix

The column that tells vehicles or clients apart is refused if it has such a number.

## Cost

None.

## Test

`TestNamesThatASpreadsheetHasRoundedAreRefused` in internal/scenario/importer.
