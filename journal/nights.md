# A release every night

## The problem
With popular new titles a street release wants about 900 TB, and six hours of backhaul carry 480. A deadline put the other half off to idle hours. Nobody had run a second night,
so nobody knew whether that piles up.

## How to run three days
Every viewer of the whole city for 72 hours would be some 200 processor hours. So runs are joined through the placement that each leaves (2005353), and the city is smaller. It keeps the whole catalogue and
the real disks and backhauls, so each access point has the same bytes to fill. On 400 points the first release moves 15.5 TB and puts off 15.8, which is 465 and 475 for 12,000.

| way | verdict |
| --- | --- |
| A scenario with several releases | Not built. It needs new statuses in a format that is fixed, and three days of contacts in memory |
| Replay each site's idle backhaul by day | Not built. Viewers are only a part of the cost, and what they take depends on the placement |
| **A scenario for each night or day**, whose new titles take the rows of those that left | Kept. Track IDs go by row, so `--from` needs no change |
| A smaller catalogue, to be quicker | Useless: with 2,000 titles on the same disks, the evening loses 0.0125 whatever is placed |

The choice that mattered was what becomes of last night's titles. If they kept their novelty, each release would be smaller than the one before. So they fall back to an old title's popularity.

## It did pile up
These are nights only, on 400 points with seed 2, at 2005353. The other fourteen hours filled nothing anyway, since the rest waited for 80% of idle backhaul.

| release | moved | put off | backlog | evening `viewing_loss` | from nothing |
| --- | --- | --- | --- | --- | --- |
| 1 | 15.5 TB | 15.8 | 0 | 0.126 | 0.124 |
| 2 | 16.8 | 17.8 | 30.6 | **0.180** | 0.122 |
| 3 | 16.8 | 27.7 | 37.4 | **0.189** | 0.124 |

The first night wholly simulated, with its day and peak, gave 0.125.

I had expected too few idle hours, and meant to tune those. But the second release left more to do than it had put off, and as much as its new titles needed in all. It had spent six hours on something else.

The discount held back only levels that rise. Those of yesterday's titles fell at once, which dropped a fifth of each disk. The planner fills a disk, so it bought further copies of
every old title, which had no discount. That took too long, so the search raised the discount to its most, and new titles got still less. A copy in place is free, and should go only for something that is worth its fetching.

## Holding back falls too
The planner alone, on the second release, with each link taken as filled. The figures are the expected miss share, which is 68.0% before and 43.7% from nothing.

| a falling level is held back by | after the release | its bytes, where there is time for 17 TB | after four hours of the rest |
| --- | --- | --- | --- |
| nothing | 52.4% | 24.9 TB | 47.0% |
| **the discount** (c35496a) | 47.2% | 15.7 | 45.0% |
| twice the discount | 47.2% | 15.8 | 45.2% |

Simulated, that change by itself took the second evening from 0.180 to 0.131.

## The day's backhaul
That leaves 12 TB after ten hours of night. Viewers leave the mean access point about 50% of its backhaul at half of the fleet, and 35% at the peak. So c35496a also let the rest go on from 45%, where it waited for 80%.
That was taken out again in b4ef2f7. Its run of a second day had not ended after nearly twice the processor time of the same day at 80%, probably for the reason below. So neither its gain nor its cost to the day's viewers is known.
Try it again once that is mended.

## Steps of the rest that bring nothing
In builds from 04650e6 on, second nights give up far more than first ones. With seed 1, four steps of the rest in a row gave up 1.2, 1.7, 2.3 and 3.0 TB, and the last was superseded 11 s after it was prepared. The leader then plans again at once.
With seed 2, a second night and day left a backlog of 37 TB and an evening of 0.140 against 0.122. That one began from an older planner's placement, which may account for some of it.

The cause is not confirmed. A plan is sized by the median access point, so a few can be asked for most of a disk, perhaps quiet ones that take relay copies. Where 5% of the fleet has a third of the bytes to fill, and a loss is waiting,
a step gets only seconds. What those sites are let off is asked for again by the next step, with more. The next things to try are a limit on each site's bytes in every hurried plan, and leaving such steps their hour.

## Memory
A whole-city night with failing sites went from 8.7 to 15.2 GB in its first 39 placements, and would have had some hundreds. The checker kept each one for the final figures. They are now worked out as the run goes (7b21e3c).
In a town with 87 repairs, the heap grows by 1.8 MB in place of 18.4.

## Left
- The whole city's night was begun twice, and not finished. Each round of early repair costs the simulator half a minute on 8 cores, and there is one a minute for long stretches. After the first link of a night with no failures, rounds
  of 2 to 10 GB were still going on 28 minutes later. They probably wait for the busiest sites, and may be costing the chain time too.
- With less time than it takes to refill the room of withdrawn titles, no discount makes a plan smaller, and the search ends at the largest. In the planner's test city, half of the bytes then bring a third of the gain.
