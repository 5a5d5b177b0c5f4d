# The last resort, only in place of a stall

## The problem
[With no rule for it](last-resort-in-scenarios.md), a rung of 1/32 took the stall out of the worst evening, and gained nothing in loss. Every rule for "the lowest rung" now meant it, so stranded views read five minutes
of it ahead on an idle link, and a stall was priced four times too high. The planner gave it four times the worth of the rung above. A usual evening lost a tenth more.

## The towns
The whole city takes hours of processor time, so all was designed on towns, one run each. Take 0.003 of loss, or a third of a stall, as chance.

    S="--kind rush --street --aps 200 --vehicles 1400 --titles 3000 --disk-share 0.0075"
    roadside city jam $S --unseen-jam --warmup 300 --scored 800 --jam-share 0.6 --district-mbps 150 --seed 2    # and 3
    roadside city cut $S --warmup 500 --scored 900 --jam-share 0.35 --district-mbps 75 --seed 2                 # and 3

A cut's sites are then dealt into four districts by position, and the 24 around the busiest lose power within a minute from 700 s. They have a third of the viewing, where the whole city's have a fifth.
The evening is a street evening on 400 sites of Porto. A *large cut* has 500 sites, 12 districts of 100 Mbps, and 60 dark sites.

## The choice
The last resort is outside the ladder that a policy plans on. So prices, bids and rungs are as they are without it, and peers get it from the shared rescue and fallback. It is fetched in three places:
cellular takes it where the lowest rung would come late, the radio asks for it once the lowest rung is refused and cellular can't be counted on, and a view in a jam keeps 25 s of it.

| loss; stall; worst 1%; starts' p99 | jam 2 | cut 2 | cut 3 |
| --- | --- | --- | --- |
| no last resort, before | 0.653; 3.8%; 159 s; 8.0 s | 0.533; 4.5%; 238 s; 53 s | 0.470; 2.0%; 140 s; 24 s |
| with one, and no rule | | 0.498; 0.11%; 29 s; 13 s | 0.483; 0.015%; 6.6 s; 5.6 s |
| with these rules | 0.614; 0.021%; 7.7 s; 2.9 s | 0.460; 0.14%; 33 s; 16 s (read ahead as built, a pace from 20 s) | 0.450; 0.021%; 9.6 s; 5.5 s |

So the stall is about as it is with no rule, with half as much of the last resort played, and 0.035 less loss.

## Each change by itself
| change | before | after |
| --- | --- | --- |
| **Outside the ladder,** with a quarter of its plays in the planner: the evening's loss, 0.0603 with none | 0.0669 | 0.0621 |
| **A quarter of the rung above's worth for each byte,** and not as much: the evening | 0.0618 | 0.0605 (0.0613 at a sixteenth) |
| the same: jam 2 | 0.607; 0.009% | 0.606; 0.007% |
| Outside the ladder, with no [pace](pacing.md): large cut | 0.520; 0.027% | 0.461; 0.15% |
| **The pace:** cut 2 | 0.457; 0.30% | 0.460; 0.14% |
| **Ask again each second, and keep the cushion wherever the district is full,** not only in triage: jam 2 | 0.603; 0.094% | 0.607; 0.009% |
| **A stranded view in a slow district takes the lowest rung only on a strong signal:** cut 2; cut 3 | 0.463; 0.33%; and 0.445; 0.025% | 0.460; 0.14%; and 0.451; 0.016% |

The last two rows each have a smaller change in them too: a cushion of 25 s for 20, and the pace's present way of measuring.

## What failed
| tried | result |
| --- | --- |
| A cushion of 40 or 100 s in a jam, for 20 | Jam 2 lost 0.623 and 0.641, for 0.603, and stalled no less. It takes the backhaul from the lowest rung |
| [Insurance](insurance.md) with the lowest rung as well | Cut 3 stalled half as much, and lost 0.486 for 0.444 |
| That insurance in the last resort | 0.484. We had thought that a quarter of the bytes would cost a quarter |
| 150 s of the lowest rung in a full district | No gain in either town |
| Reading 120 s ahead in the dark, for 60 | Cut 2 stalled 0.22% for 0.14%. As [before](worst-evening.md), a deeper cushion comes out of the weak signals' stalls |
| Turning to it at a horizon of 120 s, for 30 | Cut 2 stalled 0.085%. But 60 s already cost jam 2 0.02, since its cellular then idles |

We first guessed that the jam's remaining stalls wanted a deeper cushion. Traces showed requests for a last resort, at a bid of 128, refused by a backhaul that had promised itself to bids of 2, and then not asked again for 15 s.
What still stalls is a weak signal in the dark. At 0.04 of a link that is slowed to a tenth, even the last resort takes twice its playing time.

## The planner
A table has lanes for four sizes, and released sites refuse a fifth. So a last resort lies in the lanes of the catalogue's smallest rung, which already follow the roads that jam, and has that rung's relay copies.
It has no part in how the other rungs are weighed, so a catalogue of single renditions is planned as one still. The towns show that its copies matter little: a backhaul carries it for 107 views.

## At a quiet site
A tablet with no cellular came back into range of an idle site with a chunk overdue, and played 16 s in the last resort, to spare about 0.15 s for each chunk. Any wait had counted as a stall.
Where a site uses under half of its radio and backhaul, the lowest rung is now asked for if it takes at most 0.25 s longer. That tablet then showed every frame in full, in three runs.
One run each of jam 2 and of cut 3's town before its cut showed no cost: 0.620 and 0.023% for both, and 0.326 and 0.003% for 0.327 and 0.004%.

## The whole city
Seed 1, one run each, which no rule was fitted on. The aims were a stall of 0.02%, 10 s for the worst 1% of views, starts of 4 s, and losses of 0.50 and 0.33.

| loss; stall; worst 1%; starts' p99 | no last resort, before | one, with no rule | with these rules |
| --- | --- | --- | --- |
| worst evening | 0.521; 2.0%; 425 s; 26 s | 0.54; 0.006%; 4 s; 3.0 s | 0.485; 0.010%; 6.8 s; 3.8 s |
| unseen jam | 0.324; 0.61%; 190 s; 3.4 s | | 0.318; 0.039%; 21 s; 2.1 s |

The district that goes dark plays the last resort a third of the time, and the city 3.6%. Before the cut it is 0.1%.

The jam misses both aims for its stall, by a factor of two. Its worst sites have 570 tablets, three times the towns', and a view may arrive there with only 25 s in hand.
[That was traced later](starved-sites.md).
