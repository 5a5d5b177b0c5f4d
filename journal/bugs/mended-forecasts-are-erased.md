# The next command erased mended forecasts

Found by an independent test of the operator's tools.

## How it showed

The forecasts' blob was lost, and mended. `roadside forecast other 5` then erased every other forecast for good. Until then the status still called them lost.

## Cause

The leader reads a lost blob as empty, and kept that for its whole term. So it did for the traffic, the streets and the meters' marks.

## Fix

A term ends once a blob that it did without can be read. It looks every 2 s, and before any save that would replace one. The next term reads all afresh, so no part needs a way to reload itself.

## Cost

One election after such a mend.

## Test

`TestACommandAfterAMendBuildsOnWhatWasMended` and `TestTheStatusNoLongerCallsAMendedBlobLost`

## The other order

A test of this fix set one forecast before the mend, and the rest never came back. The settings now name the lost blob, which is written off, and its forecasts go under the later ones once it is mended. `TestMendedForecastsJoinThoseThatWereSetMeanwhile` shows it.
