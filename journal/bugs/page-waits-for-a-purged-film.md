# Without cellular, the page waited for a purged film for good

Found by an independent test of the tablet, by a model, and reproduced in a test.

## How it showed

At the cap, beside an access point, each request for a chunk of a purged title ended with a cause that may pass. The page went on asking.

## Cause

Only the origin's answer over cellular could say that a chunk was gone.

## Fix

While a stock player's chunk is overdue and there is no cellular, the tablet looks the title up through the access point. A purged title's chunk is then refused.
So is that of a replaced version after 30 s, but for ffmpeg, and the page goes on in the new one. A title that is only withdrawn plays on.

## Considered, and left

A new verdict from the access point: it is not signed, and earlier ones don't have it.

## Test

`TestWithoutCellularAWaitEndsOnceItsVersionIsGone` in tablet.

## Cost

One look-up every 10 s for each stalled track. After a stall of 30 s without cellular, the page may change to a newer version though the old one has not been purged.
