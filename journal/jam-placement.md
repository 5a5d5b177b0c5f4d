# Which rungs go along a road that jams

## The problem
With the tablet's new policy ([one-policy.md](one-policy.md)) the rush no longer stalled, but its corridor played the lowest rung, mostly over cellular. Counting
where played chunks came from showed why: 2.6% of the city's viewing came from placed small rungs, and 9% was the lowest rung by relay or cellular.

The planner gave small rungs to the long tail, and took 85% of their worth away for the titles that have 85% of the plays. That is right on a road that is only
busy, where a popular title plays its placed full copies. In a jam the radio is short too, and everyone plays small rungs. At the jam's prices (3.5 on the backhaul, 0.8 on the radio), a disk's byte gains 3.5
as rung 3, 1.9 more as rung 2, 0.5 more as rung 1, and less than nothing as rung 0.

A lane's copies go to its most popular titles first, so one weight for a journey can't say "the tail here, the head there". We had to choose, and the tail's small copies had only ever gained 0.006.

## Options
`viewing_loss` on seed 2, one run each. The small cities have 500 points of Porto's roads; theirs is the change in loss plus 1.2 times the cellular load.

| | small evening | small jam |
| --- | --- | --- |
| no difference between head and tail | 0.000 | -0.010 |
| and a jam's misses weigh up to four times more | +0.001 | -0.024 |
| and the radio reaches less far | +0.004 | -0.068 |
| the backhaul's share decides, reach 4 | +0.006 | -0.085 |
| and the lowest rung as a floor there | +0.007 | -0.090 |
| reach 2.5 | +0.020 | -0.118 |
| keep the tail's preference, reach 1.5 | +0.079 | -0.104 |

Every gain in the jam cost the evening, since the weight rose too gently with the crowd. So it now begins later and rises faster. Whole city, with a shorter window than the reference:

| reach, rungs for each halving | evening | rush |
| --- | --- | --- |
| before | 0.0945 | 0.204 |
| 6, 1.5 | 0.0919 | 0.188 |
| 5, 1.7 | | 0.193 |
| 4.5, 1.3 | 0.0947 | |
| **8, 1.7: kept** | 0.0915 | 0.196 against 0.192 for the second row, on one later policy |

The kept row gives the rush a little away, and has 1.7 points less of the evening in a smaller picture. Three constants went, and four came.

## What did nothing
We tried weighing journeys by what their links really cost, for one rendition too. On the whole plain evening (3.95% late with that day's policy):

| | late | stall |
| --- | --- | --- |
| as it is | 3.95% | 1.20% |
| journeys with under half a stream of backhaul weigh up to eight times more | 4.20% | 1.29% |
| those with under a third | 4.40% | 1.31% |
| a crowded radio counts as serving more | 4.00% | 1.35% |
| a miss on an idle road weighs half as much | 0.06 points less | the same |

Our guess was that the centre's journeys were underweighted. But the centre's disks already serve only those, and a higher weight just makes the sample of the others too coarse.

## A jam on any main corridor
A wider floor on all busy roads had cost a usual evening 0.017. But the whole city's unseen jam lies where the usual crowd is 60 to 85 at the median, in the top 1% of sites.
Their radios are full every evening, so their last full copies are hardly ever sent. A floor that grows with the crowd should cost little there.
The jam is the trial city of [jams.md](jams.md#the-unseen-jam-again-triage-and-a-warning), and the evening has its streets with 3,000 vehicles. "Growth" multiplies the usual crowd.

| weight, growth, floor on busy roads | lowest rung's part of an evening's disks, at crowds of 8 to 20; 20 to 40; over 40 | evening: loss | jam, with triage: stall |
| --- | --- | --- | --- |
| none, 0.4 | 2%; 3%; 5% | 0.1648 | 0.33% |
| 1.5, 1, 0.4 | 3%; 5%; 10% | 0.1646 | 0.07 to 0.35% |
| 3, 1.5, 0.4 | 4%; 11%; 19% | 0.1684 | 0.04% |
| 3, 1.5, 0.1 | 2%; 8%; 16% | 0.1661 | |
| **3, 1.5, 0.2** | | 0.1644, against 0.1640 on later code | 0.10% |

The rows' triage differs, so they show only the trend. Halving the old floor on merely busy roads pays for most of the new one.

## Announced crowds and closures
An announced crowd just replaces the site's measured one. That gave the lowest rung 44 to 49% of those disks, and the trial jam stalled 0.018% with no triage, and lost 0.505. So we did not weigh its journeys up as well.
For a closure, dropping the site's contacts would have emptied its disk for the hours in which the road is open. Dropping those of every second vehicle keeps its copies, and has others cover. That was checked only by the planner's own estimate.

On 1,500 points (`--seed 2 --warmup 400 --scored 1100 --jam-share 0.6`), whose worst sites have 300 tablets, the unseen jam had stalled 0.60%. Announced, with the corridors' floor and no triage, it stalls 0.010%. The whole city has not been run so.
