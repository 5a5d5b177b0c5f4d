# Insuring a crowd with the lowest rung

## The problem
A title with no [last resort](last-resort.md) still stalls in a jam or a crowd's power cut. The logs of [the towns](last-resort.md#the-towns) showed that little of that is forced. In the district that stalled most,
the sites that kept their power relayed more bytes of better rungs than of the lowest, and two fifths of what was played in the dark was the full picture. Views held minutes of it, with holes that they expected to fill on the way.

## The choice
A view is *exposed* in or before a crowd whose lowest rung would overfill a radio at its peak rate, which takes 200 tablets, and before the dark where cellular is failing. It then bids 2.5 for the lowest rung of what it lacks of the next 600 s.
Among 100 tablets it stays exposed, and bids 10 for 900 s. A relay's bid is weighed by the chance that no copy is met. [That was the third rule](#the-crowd-travels). The sections before it are of the first two.

## The first rule
An exposed view bid 3, which is above any better rung's price, for the lowest rung of all that it lacked of the next 1,000 s. It counted on no copy ahead. This replaced the cushion of 400 s that a warned view fetched before a jam.

| loss; stall, one run each | jam 2 | cut 2 | cut 3 |
| --- | --- | --- | --- |
| before | 0.653; 3.84% | 0.533; 4.45% | 0.470; 1.95% |
| the [pace](pacing.md) alone | | 0.531; 4.43% | 0.465; 1.83% |
| and a bid of 1.5 in crowds of 60, less where a copy should be met | 0.614; 2.13% | 0.548; 4.24% | 0.476; 1.20% |
| in crowds of 40 | | 0.535; 3.28% | |
| and a bid of 3, whatever the copies | 0.611; 0.63% | 0.539; 1.92% | |
| that in crowds of 55, and before any dark stretch | | 0.537; 2.06% | 0.485; 0.17% |
| in crowds of 70, or of 40 with a sign of trouble | 0.609; 0.75% | 0.536; 2.34% | 0.480; 0.25% |
| **the second rule:** only in crowds of 40 with a sign of trouble | 0.639; 2.35% | | 0.486; 1.29% |
| only in crowds of 70 with one | 0.641; 2.56% | | 0.495; 1.73% |

The last two rows are of a later build. With crowds of 70, jam 3 went from 0.580 and 2.25% to 0.588 and 0.27%. A horizon of 900 s stalled as little as one of 1,500, and lost 0.003 less.

Insurance is dear: we put it at 0.2 of loss for each insured view, which the stall that it spares about makes up. We had expected an eighth of the bytes to cost little. But most full chunks are placed, and most of the insurance is relayed, and much is never watched.

## Who is exposed
So all turns on insuring nobody in a usual evening. These are the shares of vehicles at a site with so many others, in the whole city:

| over | 45 | 60 | 70 | 80 | 100 |
| --- | --- | --- | --- | --- | --- |
| street evening | 5% | 1.2% | 0.3% | 0 | 0 |
| worst evening | 34% | 28% | | 21% | 13% |
| those of them whose site goes dark | 61% | 53% | | 47% | 37% |

So we first had any crowd of 70 expose a view, and one of 40 if traffic crawls or the district is full. The next two tables are of that rule.

| a dark stretch ahead exposes | cut 2 | cut 3 | a usual cut, which never stalls: loss |
| --- | --- | --- | --- |
| never | 0.522; 2.54% | 0.469; 0.27% | 0.144 |
| always | 0.537; 2.31% | 0.487; 0.23% | 0.257 |
| after a crowd of 16 | 0.529; 2.40% | 0.480; 0.24% | 0.207 |
| **where cellular is failing** | 0.536; 2.34% | 0.480; 0.25% | 0.144 |

We nearly kept the third row, and found its cost only by running a cut that needed no help. The kept row gains little in these towns. It is there since the whole city's dark stretches take ten minutes to cross, and its jam's sites tell of no crowd once they are dark.

## The whole city said no
We had expected the towns to understate the gain, since their crowds are smaller. They overstated it. The whole worst evening stalled **1.75%** for 2.0%, and lost **0.559** for 0.521. The aims were 0.7% and 0.53.

| minute, with the cut in the 19th | 12 | 18 | 24 | 34 |
| --- | --- | --- | --- | --- |
| insured in any crowd of 70: loss, stall | 0.522, 0.01% | 0.486, 0.04% | 0.613, 3.7% | 0.563, 1.4% |
| with a last resort, and so no insurance: loss | 0.485 | 0.421 | 0.506 | 0.506 |

Insurance costs 0.04 to 0.065 before any power has failed, since a quarter of the city is in such a crowd. Any rush would pay that. And it misses those who need it. Nearly all the stall is in one district, which stalls 21% of the time,
from the third minute of the cut on. Its sites have up to 570 tablets, where a radio carries the lowest rung for about 110. We take it that nothing could be bought there, at any bid. The next district, with 3,200 in the dark, stalled 2.2%.

So a crowd alone no longer exposes a view. That gives up most of the towns' gain, and the worst evening has not been run so. The next things to try:

- The district's surcharge as a sign. Every tablet hears it, also of sites ahead, where only those that use cellular hear the pace.
- Insuring only on the way into a site that its radio can't serve, over about 150 tablets, and for as long as that jam takes to cross.

## A higher bid, for fewer seconds
Much that could not be bought was on the sites' disks, behind [a full queue](queue-places.md). With that mended, the bid mattered. It is weighed by the chance that a chunk is watched, so 3 fell to a better rung's price within minutes.
One run each, on [later towns](starved-sites.md#the-towns):

| bid; seconds: loss, stall | jam A | jam B | cut C |
| --- | --- | --- | --- |
| 3; 1,000 | 0.805; 0.125% | 0.983; 3.5% | 0.679; 0.126% |
| 6; 1,000 | 0.831; 0.028% | 0.953; 2.0% | 0.704; 0.085% |
| **6; 600** | 0.824; 0.027% | | |
| 10; 1,000 | | 0.951; 1.6% | |
| 10; 600 | 0.836; 0.052% | 0.945; 1.7% | 0.698; 0.079% |

So it costs 0.02 where views would have stalled little, and gains 0.03 where they would have stalled much. Remembering the pace three times as long gained nothing (0.35% for 0.31% in jam A),
and [covering the weakest sites](starved-sites.md#what-failed) with the lowest rung did harm.

## The whole city again
Seed 1, one run each, with the queue's places and a bid of 6 for 600 s. The referee agreed with the jam, and has not read the worst evening.

| loss; stall; worst 1% | with no insurance, on an earlier build | the second rule | the aim |
| --- | --- | --- | --- |
| unseen jam | 0.324; 0.61%; 190 s | 0.341; 0.49%; 161 s | 0.33; 0.3% |
| worst evening | 0.521; 2.0%; 425 s | 0.526; 1.64%; 363 s | 0.53; 0.7% |

So the towns misled us again: a fifth less stall, and **the jam loses 0.017 more**. The bid of 3 was never run at this size with today's signs, so we don't know how much of that cost is the higher bid's.

The wrong views pay. One district has 99% of the jam's stall, and stalls 6.3% of the time. The next most crowded ones stall next to nothing, and lose 0.03 to 0.06 more than they do with a last resort, which insures nobody.
The city loses 0.04 more than that in its first minutes, before anything stalls. On the worst evening the same district stalls 19%, and the next 3%.

So a crowd of 40 in a full district is too weak a sign. The next trial should expose a view only on the way into sites of over about 150 tablets, or into the dark, and then for the whole crossing.
It needs a town with one swamped district and several that are only full. Ours had one district, and so could not show this.

## The crowd travels
We had taken the swamp for a place. The contacts show a platoon of about 3,400 vehicles, which gathers from the tenth minute and then crawls along one road. It covers a dozen sites at a time, with 250 to 600 vehicles each. Behind it they have 60 to 100 again.
So the sites ahead of a member look harmless, and those ahead of a follower look swamped, though it never gets there.

| Mbps, from the whole city's log | |
| --- | --- |
| the platoon's 2,800 views need, in the lowest rung | 2,100 |
| a swamped site sends: placed lowest rung; relayed; better rungs | 47; 20; 5 |
| so the 11 most crowded ones, in the lowest rung | 740 |
| the district's cellular | 950 |

The rest, about a fifth, must come from the platoon's edges, from what is in hand, or stall. The median member has 160 s in hand as the jam closes, and under 40 s ten minutes later.

### A cut-out
We kept the whole city's sites and placement, and only the 8,064 vehicles that are in that district between 1,000 and 1,550 s. Busy backhauls elsewhere were cut to those vehicles' share, but not below half, and cellular's price was held at 1.5.
A run takes 500 processor seconds, for 5,500. With no insurance the district stalled 6.0%, much as in the whole city. [The switches](insurance-trials.diff) are kept. One run each:

| exposed at a crowd of | bid; seconds | loss; stall |
| --- | --- | --- |
| never | | 0.661; 3.87% |
| 140 | 6; 600 | 0.610; 1.87% |
| 140, with relays weighed by the chance of no copy | 10; 900 | 0.595; 1.26% |
| that, and no better rung while exposed | 10; 900 | 0.636; 0.72% |
| 100, weighed, and only the two lowest rungs | 10; 900 | 0.654; 0.11% |
| 170, weighed | 10; 900 | 0.658; 3.15% |
| 170, weighed | 20; 1,500 | 0.671; 3.34% |
| 170, weighed, and only the two lowest rungs | 10; 900 | 0.699; 2.83% |
| 200 and then down to 100, weighed | 10; 900 | 0.662; 3.22% |
| that, and only the two lowest rungs | 10; 900 | 0.710; 2.94% |

A crowd of 140 is seen there before the platoon has gathered, and we take that head start for most of the gain. Barring better rungs costs 0.04 to 0.05, so we left it out. On a shorter cut-out the second rule did worse than none: 0.564 and 0.94%, for 0.543 and 0.83%.

The whole city's crowds are larger on the way in. By its contacts, a limit of 200 there warns the platoon sooner than 140 does in the cut-out, and exposes 3% of the other views where 140 exposes 10%. So we expected a third of the stall.

### The whole jam
Seed 1, one run each. The limit of 200 and the two bids were chosen from this seed's contacts and logs, so it is not a clean test.

| | loss | stall | worst 1% |
| --- | --- | --- | --- |
| no insurance, on an earlier build | 0.324 | 0.61% | 190 s |
| the second rule | 0.341 | 0.49% | 161 s |
| a crowd of 200, and 10 for 900 s wherever exposed | 0.331 | 0.42% | 142 s |
| **as built:** that among 100 tablets, and elsewhere 2.5 for 600 s | 0.322 | 0.43% | 144 s |
| the aim | 0.33 | 0.3% | |

The referee agreed with the last run. Today's build has not been run with no insurance, so part of the gain over the first row may be [the queue's](queue-places.md).

The cut-out misled us too. Its roads into the jam were half empty, so a warned view could load up. In the whole city three quarters of the platoon already play the lowest rung ten minutes before, and no bid buys them more.
Those who could load up were the district's other views, which follow or meet it. They relayed 950 Mbps of the lowest rung, for 270 in a cut-out with no insurance, and spared the district next to no cellular. A bid just under the price of a full backhaul, for fewer seconds, took 0.009 off the city's loss, for 0.01 points of stall.

**The stall misses its aim,** and we don't expect a bid to reach it. What is short is copies of the lowest rung on the platoon's road: an announced jam stalls 0.17%. The next thing to try is to place them there within minutes, by the bulletin.

### The worst evening
Seed 1, one run. The referee agreed, and found nothing impossible.

| | loss | stall | worst 1% |
| --- | --- | --- | --- |
| no insurance, on an earlier build | 0.521 | 2.0% | 425 s |
| the second rule | 0.526 | 1.64% | 363 s |
| **as built** | 0.513 | 1.60% | 356 s |
| the aim | 0.53 | 0.7% | |

The platoon's district stalls 19% as before, and the next 3%. Its sites go dark in the 19th minute, when about 5,000 vehicles are there, and its cellular carries the lowest rung for 1,270.
Only a smaller rung closes such a gap, which is what [the last resort](last-resort.md) is.
