# One node's slow clock booked cellular to the month before

Found by an independent fault test.

## How it showed

One voter of three was ten days behind. Twelve tablets played 48 MB over cellular just after a month's end, and what those on that node spent was added to the month before. The ration would have lacked it for ten days.

## Cause

Tablets name the month by the `Date` of the origin's answers. Go's server filled that from the node's own clock, where everything else goes by the median of the voters'.

## Fix

Every answer passes `majorityClock.dating`. A node that is outvoted gives the majority's time. One that can't tell, as just after its start or in a tie, gives no `Date`, so the tablet keeps what it last heard.

## Cost

One reading of the clock for each request, under a shared lock. In a tie of two clocks a look-up still has its node's own time, which tablets hear too.

## Test

`TestAnAnswersDateIsTheMajoritysTimeOrNone` in keep/origin.
