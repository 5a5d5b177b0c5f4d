# A pull yielded to a view's first chunk, and took its room again at once

Found when `roadside sim` never ended on a small worst evening:

    roadside city town --kind worst --rough --aps 40 --titles 20 --chunks 50 --disk-share 0.05 --warmup 30 --scored 240 --tablet-gb 0.06 --seed 2

Release 5's simulator stood still in the same place, on another town.

## Cause

A site's spare room was nearly taken, and a view's first chunk needed more. The scheduler restarted a small pull for it, which was not enough. It then looked for pulls to open beside the running one, and
chose the small one again, since that bid most and now had room. So each step abandoned and began it. The simulator takes that for news and steps again at the same moment, for ever.

The daemon has the same scheduler. There, each step hung up on that pull's source and asked again, until the first chunk had its room.

## Fix

While a first chunk waits for room, no other pull begins. Making the simulator's clock move on would have hidden the daemon's part.

## Test

`TestAPullThatYieldedToAnOpeningDoesNotTakeItsRoomAgain`. Its first form passed without the fix: the small pull must bid more than the first chunk, which leads only by its deadline.
