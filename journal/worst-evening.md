# The worst evening, on real processes

## The question for more machines
One machine of 32 cores carries the worst evening for 1,000 access points and 5,000 vehicles: they take 10 to 17 cores and 60 GB. So 2,000 don't fit in its memory.
What it can't show is what grows with the fleet: whether the origin carries the streams, guides and cellular of thousands of real sites and their vehicles through a cut and the leader's death,
and whether repair then keeps pace with the simulator's. The smallest answer is 3,000 points on 26 machines of 8 cores, each under half busy. If that holds, 12,000 follow.

The 3,000 held, and left this: its three origin nodes were a third busy and had 10,000 connections each, of the 12,500 that those machines allow a process.
Do nodes that only serve carry four times that, and does the leader keep up with 12,000 real sites? At 200 sites or 2,300 vehicles a machine, that takes 104, and one to judge.

The first 12,000 left its violations unexplained: were they the product's, or those of crowded and starved machines? Two drills need a machine that does nothing else,
so one of 32 cores answers first: the street rush on 1,000 processes, and the shipped programs unscaled on a quarter of a core each. It also takes the 48,000 agents, which need over half of it. The 12,000 then run again, with 150 sites to a machine in place of 200.
Eleven more machines simulate the whole city meanwhile. Those runs need over 100 GB together, and more than a processor hour each.

## The runs
Each is the drill's figure and then the simulator's. [The manual](../docs/performance/drills.md#the-worst-evening) has the command, and [the larger two are here](earlier-drills.md#the-first-worst-evenings-and-a-rush-of-300-points).

| points | `viewing_loss` | late | violations | broken admissions | core-hours borrowed |
| --- | --- | --- | --- | --- | --- |
| 1,000, on one machine | 0.462, 0.441 | 66.6%, 67.3% | 1,610 | 1.3%, 0.3% | |
| 3,000 | 0.628, 0.611 | 73.3%, 73.4% | 0 | 1.4%, 0.4% | 56 |
| 12,000 | 0.712, 0.695 | 72.4%, 72.2% | 7,788 | 2.9%, 0.4% | 370, a third of it for two starts that failed |

So the simulator is right about viewers, at the whole city's size too. The drill's promptness goes by its machines.

- At 1,000, all but seven of the long silences fell in two seconds, in which the host withheld a fifth of the machine.
- At 12,000, three machines with vehicles had 4,881 of about 4,900. Their hosts withheld 12% and 23% of two of them over the run. On the third, a passenger of the drill's own was in a loop.
- Given-up requests are nine tenths of the broken admissions. At 12,000 they went on all through the run, most at a few crowded sites, each of which shared 8 cores with 199 others. That it is the sharing is my reading, and is not shown.
- The cut itself breaks what its sites had admitted: 0.27% of all at 1,000. The first 100 s, in which every view starts at once, break 0.37%. So a run this short can't reach 0.3%.

## What they found
| finding | done |
| --- | --- |
| For each lost node, the drill sent every process the list of all lost ones, and all outages | Each is sent once |
| At 3,000, crowded sites fell silent whenever a new track table came. Patching it and listing a share took the processor without a rest | They rest, as opening a table did. The router's benchmark in a release then went from 114 to 118 Mbps to 141 to 145 |
| Five origin nodes can't hold the city's connections on those machines | [Nodes that only serve](serving-nodes.md) |
| 60 machines that stock their sites through the origin had fetched a tenth after 40 s | Each makes the chunks itself, and all are stocked in 50 s |
| After a round of early repair that left 14 MB, a release's link went first, and those copies waited two minutes | A repair is not due until the fleet has been quiet for 4 s, and a link was. It now waits too. A test with a new site shows that. The log doesn't say which change it was in the drill |
| A chunk that came just as its view was cut short was asked for again, some 59 million times | The passenger leaves |
| The referee refused a few pulls that ended after their source's power, and offers from after the first machine's end | Bytes are timed as they come, and those offers are left out |
| Judging read every history twice, on one core | Once, and decoded ahead |

## The second 12,000
First, 700 points ran on a machine that did nothing else. There was no violation, and requests were given up at only 39 sites, 98% of them in the 80 s around the cut.
Another 2,245 were withdrawn, nearly all in the first 100 s. So even there 0.72% of admissions broke. A street rush on 1,000 points gave up none at all.

The 12,000 then ran at 6d35d4f with 150 sites to a machine. I expected fewer given-up requests, and got more: 3.7% of admissions broke, for 2.9%. Violations fell from 7,788 to 3,315.
The machines were under half busy, but their hosts withheld up to 65% of their time. I had seen signs of that in the set-up, and went on, since every minute cost 18 core-hours. That spoiled the question, but shows the cause:

| withheld from a machine with sites | machines | requests given up at its sites that kept their power: in all | the median machine |
| --- | --- | --- | --- |
| up to 5% | 25 | 22,453 | 416 |
| 6 to 19% | 38 | 52,798 | 800 |
| 20% or more | 17 | 391,842 | 14,015 |

Sites that lost power had 138,815 more. Of 3,180 silences of over 1.25 s, 3,121 were on three of the 26 machines with vehicles. Two of those were the most starved, by 41% and 29%.
The third lost only 4%, and I don't know why it stood still. A drill on machines with cores of their own has not been run.

Its loss was 0.030 above the simulator's, where the first run's was 0.017 above. The 700 points were 0.032 above on a quiet machine, so starving is not all of that.
The referee now refuses no pull, since the judge leaves out those that begin after the run. It still refuses three pieces outside their contacts. The one that it shows has 16 bytes.

## At full size, simulated
| seed 1 | loss | stall | the best peer's | our share of its loss |
| --- | --- | --- | --- | --- |
| be947ec | 0.526 | 2.22% | 0.768, 6.2% | 0.68 |
| 6d35d4f, with the rule below | 0.521 | 2.04% | 0.763, 6.0% | 0.68 |

The aims were 0.2% and 0.6. The loss is 0.42 to 0.50 before the cut too, while the release goes out. Early chunks are repaired in about five minutes, which meets the aim of fifteen.

## Why it stalls after the cut
Simulated at full size before the change below, the evening stalled 2.2%, where the aim is 0.2%, and its starts' p99 was 26 s. It lost 0.526, against the peer's 0.768. Views that never entered the dark area stalled 0.09%.

First the limits, from the whole city's contacts and views (`--warmup 600 --scored 1500`). The lowest rung is 0.75 Mbps, so a district's 1,000 Mbps carry 1,270 views.
The cut darkens 10,500 views, 4,400 of them in one district and 2,900 in the next, and half of their time is in crossings of over 560 s. With nothing in hand they would stall about 4% of the evening.
So all turns on what views hold when the power goes, or bring in. A view that begins in the dark has nothing.

A full district slows every link alike, to a thirtieth in the trials below. The weakest twentieth of sites give 0.04 of 24 Mbps at the best of times, so a first chunk of 375 kB takes 90 s there.
That is the slow starts. No tablet can mend it, since the others that it would have to displace are about to stall.

`--kind worst` on 600 points stalls 0.004%, and 0.02% in the drill's form, since its dark area is a sixth of one district. The trial cities are street rushes with districts of 40 sites, whose 60 sites around the busiest lose power:

| city | points; vehicles | a district's Mbps | cut at; run's end |
| --- | --- | --- | --- |
| A, seed 2 | 600; 2,000 | 140 | 180 s; 1,080 |
| B, seed 2 | 600; 2,000 | 75 | 480; 1,080 |
| D, seed 3 | 500; 3,500 | 167, which is the real city's for each site | 380; 900 |

I sampled every view each 2 s. In D's worst minute 57 of the 181 views that had begun in the dark were waiting, 32 of the 521 that the cut had caught, and 8 of the 608 that drove in later.
And in the first 100 s the districts were not yet full, and spent over half of their bytes in the dark on better rungs.

| stall, and `viewing_loss` | A | B |
| --- | --- | --- |
| as it was | 1.19%, 0.452 | 1.52%, 0.323 |
| bid for the lowest rung of a whole dark stretch ahead | 1.14%, 0.502 | |
| only the lowest rung in an outage | 1.05%, 0.455 | 1.39%, 0.320 |
| that, and read 30 s ahead in place of 60 | 1.35%, 0.462 | |
| read 300 s of the lowest rung ahead | 1.49%, 0.473 | |
| that, but only while it takes under 0.15 of the link | 0.89%, 0.449 | 1.32%, 0.317 |
| and the bids of the second row | | 1.35%, 0.358 |
| in place of those: from 10 s out of range, after a crowd of 8 | 0.75%, 0.443 | 1.06%, 0.310 |
| **as built:** from 20 s, after a crowd of 16 | 0.97%, 0.448 | 1.40%, 0.320 |

My first guess was that views drive in unprepared, since the forecast counts on cellular at dark sites. They come with 200 to 430 s in hand, and bidding for more only costs picture.
My second was that a deeper cushion is always better. In a full district the strong signals build it out of the weak ones' stalls.
Holding the mending of chunks to 0.3 of the link, which the three rows before the last also did, gained nothing (1.06% for 1.07%), and is left out.

A crowd of 8 cost a usual power cut 0.005 of loss, so it is 16, at which a real district is full. That left how soon a view takes itself for stranded:

| seconds out of range | D: stall, starts' p99 | a rush with no cut: loss, cellular load |
| --- | --- | --- |
| as it was | 1.69%, 35 s | 0.2839, 0.039 |
| 10 | 1.12%, 32 s | 0.2847, 0.044 |
| 15 | 1.16%, 33 s | 0.2841, 0.040 |
| **20** | 1.23%, 34 s | 0.2838, 0.040 |

I had chosen 15. On seed 1 that cost the rush 0.0009 and 0.002 of cellular load, every evening, so it is 20, and seed 1 is no clean test of that number. One run each:

| seed 1: loss, stall, starts' p99 | before | now |
| --- | --- | --- |
| D | 0.583, 4.46%, 91 s | 0.571, 3.91%, 56 s |
| street evening, 400 points | 0.1672, 0, 2.3 s | 0.1668, 0.0001%, 2.3 s |
| its rush | 0.2071, 0.0006%, 2.4 s | 0.2077, 0.0006%, 2.4 s |
| its cut | 0.1874, 0.001%, 2.5 s | 0.1876, 0.002%, 2.5 s |

## Why superseding is left as it is
The second option below [was later made safe, and built](bugs/steady-failures-put-activation-off.md).

Each round needs a new answer from every site, which takes 3 to 5 s at 12,000. With a site failing every 1.5 s the drill took 16 rounds and 85 s, and during the cut 13 and 70 s.
That is just what chance gives. A placement names its sites before they answer, so a round succeeds only if none fails between its last word and its next: e^(-4/1.5), or one in 14.

| option | why not |
| --- | --- |
| Readiness for an unchanged share carries over | [That was a bug](bugs/superseding-activates-on-old-reports.md). The promise is a site's word from after the placement was prepared |
| The active record lists the sites that did not answer | It would end in one round. But the placement would then be settled after the answers, and nobody would have been asked to keep the last copies of those left out. Older nodes would also read it as requiring them |
| Leave out the sites that are likely to fail next | Single failures give no sign, and in a cut it would drop sound sites' copies where they are needed most |
| Shorter rounds | The only safe way: 2 s would take 4 rounds. It needs placements that are stored and loaded as differences |

The old placement serves meanwhile, and a cut's repair displaces the rounds: it was pending 14 s after the last loss. The drill's single failures are also packed into minutes. At one a minute, 15 rounds in 16 succeed.

## What is left
- **The stalls and starts after the cut** are eased, and not cured. What would cure them is minutes of the lowest rung in every view of a jam, before any cut, which [costs the usual rush its picture](jams.md#the-unseen-jam-again-triage-and-a-warning). Or batteries at the corridor's sites.
- Lit sites in a district that is mostly dark stall too, from about six minutes after the cut: a fifth of D's stalls at its end. That was [traced later](lit-sites-beside-a-cut.md).
- The drill's tablets buy more of the smallest rung than the simulator's in the first three minutes: on 700 points the first scored minute lost 0.60, for 0.47. A rush with no release shows no such gap.
- [Later, smaller runs](broken-admissions.md) sort the violations and broken admissions by cause, and explain [the three pieces](bugs/piece-timed-after-its-contact.md).
