# A disk that was full for a moment ended reading ahead

Found by an independent test of the tablet, by a model.

## How it showed

`full-disk-ends-reading-ahead`: the tablet held one chunk for the rest of the film, and stalled in a gap.

## Cause

A failed write lowered the capacity to what was stored, and only a new view raised it.

## Fix

While the capacity is lowered, the tablet looks every 3 s for free space for two chunks more, and tries a write of that size. If that works, the streams get their room back.

## Considered, and left

Raising the capacity by a timer alone would fetch a chunk for nothing each time, perhaps over cellular.

## Test

`TestReadingAheadComesBackWhenTheDiskHasRoom` in tablet.

## Cost

Those writes, under a quota that stays full.
