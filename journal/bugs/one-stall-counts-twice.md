# One wait for sound could count as two stalls

Found by a test that failed now and then.

## How it showed

`TestAStockPlayersWaitForSoundIsOneStall` failed 7 times in 40 on a busy machine.

## Cause

When more picture came during the wait, the tablet added that chunk's length to the time, took it off again, and compared the result with the time. Rounding could make it later, which ended the stall. The same wait then began another.

## Fix

The comparison allows a microsecond.

## Cost

None.

## Test

That one, which then passed 80 times in a row beside the same load.
