# The import took another hour

Found by an independent test of the planning tools and their inputs, by a model.

## How it showed

`gps-start-is-not-local-time`: `--start 17:10` took 16:10 after a change of clocks or with `GMT+1`, and 22:10 with `GMT-5`.

## Cause

The first row's offset stood for all, and Go leaves a time with `GMT+1` as if it were in UTC.

## Fix

A file keeps one steady clock, so that a drive through the change stays whole. The start is found by the offset of the rows nearest to it.

## Test

`TestTheStartIsInTheLocalTimeOfItsOwnDay` in internal/importer.

## Cost

None.
