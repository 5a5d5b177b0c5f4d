# A long encrypted film was refused for its rounding

Found by an independent test of publishing.

## How it showed

100 minutes of HLS, with a key on a server and durations to two decimals, were refused as two films. The release before took them.

## Cause

[An earlier fix](long-film-may-lack-its-last-sound.md) dropped the allowance for rounding, also where no segment can be read. Its journal called that a cost.

## Fix

Only a segment that can't be read has an allowance: half of the last decimal that its playlist writes, and at most 5 ms.

## Cost

Such a film may lack as much as its rounding could explain.

## Test

`TestSegmentsThatCannotBeReadMayDifferJustByTheirRounding`.
