# A wrong clock gave a tablet a second cap

Found by an independent fault test on the real programs, by a model.

## How it showed

A tablet at its cap of 8 MB restarted with its clock 200 days behind, and spent 8 MB more.

## Cause

Any clock from 2025 on was believed, and each month that it named had a fresh count.

## Fix

A clock that is before the latest month with a count is passed over. Of the tablet's and the origin's, the earlier month holds. Bytes that are spent while they differ are carried into the month on which they next agree.

| rule that was weighed | why not |
| --- | --- |
| Only pass over a clock that has gone back | One that leaps ahead gives a second cap, and then keeps the tablet in that month until it really comes |
| Go by the origin's clock | A wrong one gives the whole fleet a second cap |
| Begin a month only when both agree | A capped tablet out of range could never ask. So its own clock may begin one on trial, until the first answer |

## Cost

A clock that is ahead can pass the cap by one handshake and the start of an answer, at each start.

## Test

`TestNoOneWrongClockGivesASecondCap` and `TestAClockThatStaysWrongGetsOneCapInEachMonth` in tablet.
