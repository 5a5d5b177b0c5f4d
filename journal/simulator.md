# The simulator: exact events inside one-second steps

## The problem
An hour of the city is 216 million vehicle-seconds and about 100 million transfers. It has to run the daemons' own
decision code in 3 minutes, give the same result on any number of cores, and write a log that the referee accepts.
A first chunk is due 2 s after a view starts and a relay takes 1.65 s, so whole-second ticks would decide the result.

## Options
| option | verdict |
| --- | --- |
| Fixed ticks of 1 s | Not built: too coarse for the reason above |
| Fixed ticks of 50 ms | Not built: 4 billion vehicle-ticks |
| One global event queue | Not built: one core |
| Exact events within each access point, and a barrier each second | Built |

Joining takes 1 s, in which no bytes move. So within any one second a vehicle exchanges bytes with at most one access point,
and each access point with its vehicles is an island that can run on its own at exact times. Three things cross islands,
and wait for the barrier: staging messages (up to 2 s for the round trip, where the real one takes 70 ms, so the simulator errs
against us), each district's cellular, and the origin's links. The last two are throttled by what was wanted in the step
before, and carry any excess as a debt. Their counts are whole bytes, so sums don't depend on which core ran what.

The referee accepted the first log that we gave it, and agreed to every digit shown.

## What we tried for speed
On a 1,000-point city for 2,400 s, on a shared 32-core machine.

| change | effect | kept |
| --- | --- | --- |
| Huge pages for the heap, by `madvise` | 215 to 195 CPU seconds | No: 9% was not worth advising the kernel about memory that the Go runtime owns |
| Smaller batches of access points for each core | 24 to 19 s of wall time. The busiest come first in the list, and one batch held them all | Yes |
| Replanning every 15 s, not every 6 | About 23% less CPU, for 0.05 points of late share | Yes |

More than half of the time is the tablets' own planning, and most of the rest is cache misses.

## The `lru` peer
A true list of 800 million cached chunks does not fit in memory. The warm start is a compact map, and everything that the run
pulls or hits goes into a real LRU in front of it. The warm part is evicted a title at a time, in mixed order, with exact byte counts.

## A wrong guess
We tuned at first on cities of 1,000 and 2,000 points, which have the same density as the full one. They gave 3.1% and 3.2% late,
and the full city gave 7.7% with the same code. The crowds at each access point are alike. What differs is that the full city's
busy centre is so large that a vehicle stays in it for a whole view. Every later decision was checked at full size.
