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

I suspected relay copies that move between quiet sites. **That was wrong.** This is the planner alone through both releases of seed 1, with each link taken as filled. Six hours bring a site 49 GB, and a step 7.6.

| plan | median site | most burdened | of that, the smallest rung | beyond what backhauls bring |
| --- | --- | --- | --- | --- |
| release 1 | 40.5 GB | 42.2 | 0.9 | 0 |
| release 2 | 41.4 | 45.8 | 2.0 | 0 |
| its first step of the rest | 6.2 | 11.2 | 0.8 | 0.03 TB of 2.5 |
| the same with two sites down, and repaired | 6.2 | 12.5 | 0.3 | 0.05 |

The table keeps its 8,450 lanes, and the fullest hosts of whole copies keep their 46 GB. So I simulated the second night from the planner's first, and printed each link's bytes by site.
The sites that are asked for too much are the **busiest**. Viewers leave them half of the usual backhaul or less, so about twenty came out of the release 7 to 14 GB short. One wiped disk was 170 GB short.
Every link of the rest asked for all that the busy ones lacked, waited for them, and let them off again: the same 0.35 TB, nine times. A link with nothing else in it is the one that ends after 11 s.

b857552 had a step of the rest treat a site as slow if it couldn't make up what it lacked in the time that was left. It was asked only for what it could fetch while the others fetched theirs.
These are the second night's four hours of the rest, one run each. The last two columns are from the placement at the start of the fifth step, which came 24 minutes sooner with pacing.

| | given up | moved | backlog | 25 busy sites lack | evening `viewing_loss` |
| --- | --- | --- | --- | --- | --- |
| **asked for all** | 3.18 TB | 8.4 | 11.5 | 286 GB | 0.0787 |
| paced | 0.70 | 9.4 | 11.0 | 448 | 0.0808 |

The next commit took it out again. More bytes moved, but fewer counted on the sites that most viewers pass, and the evening was no better. Asking for all is what keeps those sites filling, and bytes that are given up are a poor measure of harm.
What is left to try is to ask them for all, but not count what they owe when deciding that a link is done (`mostIn`).

Single steps that give up terabytes did not come again in either run. My first night left no site short, and a simulated one does, so more may be owed there. The third night was not run.

### Looked at again
In the fault simulation's town, three of 24 sites were left a third of the others' backhaul through a release and its rest. Steps let them off 1 to 7 chunks each, and the rest came to an end:
the site that was watched gained from step to step, but for the copies that a link dropped, and ended as full as the others. That town is too small to rule the terabytes out, and the 400 points were not run again.

The backlog needs no such fault. With every link taken as filled, the planner alone leaves 3.4 hours of backhaul after one night and 7.9 after two: `TestKnownIssueCopiesThatArePutOffPileUp`.
A release that wants twelve hours has ten, since the day's backhaul is not used.

## Memory
A whole-city night with failing sites went from 8.7 to 15.2 GB in its first 39 placements, and would have had some hundreds. The checker kept each one for the final figures. They are now worked out as the run goes (7b21e3c).
In a town with 87 repairs, the heap grows by 1.8 MB in place of 18.4.

## Left
- The whole city's night was begun twice, and not finished. Each round of early repair costs the simulator half a minute on 8 cores, and there is one a minute for long stretches. After the first link of a night with no failures, rounds
  of 2 to 10 GB were still going on 28 minutes later. They probably wait for the busiest sites, and may be costing the chain time too.
- With less time than it takes to refill the room of withdrawn titles, no discount makes a plan smaller, and the search ends at the largest. In the planner's test city, half of the bytes then bring a third of the gain.
- Ten hours of night still leave 11 TB of the second release undone, so the backlog needs the day's backhaul too.
- A wiped disk gained only 11 GB in the 3.5 hours of the rest, where its backhaul brings 27. Each step plans its share afresh, which may be why.
- Whole copies of the smallest rung lie on under 100 of the 300 quiet sites, at 46 GB each. `host` steps by four from lane to lane, and four divides 300.
