# A list with semicolons gave tokens to other names

Found by an independent test of the operator's tools.

## How it showed

A spreadsheet saved "name;" and "bus-1;". The token went to "bus-1;", so revoking bus-1 left that tablet in.

## Cause

Headings are matched without their punctuation, so "name;" matched as one cell too, and a tie went to the comma.

## Fix

In every table, a tie goes to the separator that splits the header.

## Cost

None.

## Test

`TestOneWantedColumnBesideOneWithNoHeading`
