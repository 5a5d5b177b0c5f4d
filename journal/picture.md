# A better picture from the same links

## The problem
The street evening lost 0.091, and was 22.0% late. Nine tenths of the loss is at the fifth of the sites where radio and backhaul are both full. There a sixth of the backhaul
carries chunks of which the view met a copy, and a fifth of the airtime chunks that are never played. A bound by link prices, for a delivery that knows the future, is 0.025.
So the links are there, and what is missing is knowledge: of the road ahead, of what is popular, and of which copies can really be had.

Figures are `viewing_loss` and `late_share`, one run each. *Small* is the street evening on 400 points of Porto, seed 2, scored from 1,000 to 1,500 s.
Changes that should do nothing move its loss by about 0.0002.

## Round 1: the cheap gains
| small | loss | late |
| --- | --- | --- |
| the last release | 0.0761 | 20.2% |
| its policy, with today's charges for joins, fades and forgotten relays | 0.0757 | 20.1% |
| routes guessed from up to 24 past sites | 0.0752 | 19.9% |
| and no staging at full sites | 0.0734 | 19.4% |
| and the tablet's three constants, calibration and the planner's weights | 0.0711 | 18.5% |
| and a copy's doubt by its radio | 0.0703 | 18.5% |
| with those rules in their final forms (b66d9f8) | 0.0692 | 18.3% |

On a build from before today's charges, routes alone gave 0.0751. Staging and the constants together took that to 0.0734, calibration to 0.0725, and the weights to 0.0711.
The three constants were not measured one by one. Nor were the final forms, which gave the last 0.001.

The whole street evening, seed 1, went with those from 0.091 and 22.0% late to 0.0825 and 21.3%, at a cellular load of 0.0299. The aim was 0.070 and 18%.

### Longer memory of routes
A turn goes by the last two sites. The model now also counts turns after runs of 3, 5, 8, 14 and 24, and a guess goes by the longest that it knows. We judged
models without simulating, on 2,000 points, by the share of a vehicle's next 24 sites that a guess has.

| model | share met | MB |
| --- | --- | --- |
| two sites | 0.410 | 0.2 |
| runs, every passage counted | 0.486 | 0.9 |
| **runs, each trip counted once** | 0.487 | 0.9 |
| without the vehicles that look like buses | 0.488 | 0.9 |
| runs of up to 8; up to 12 | 0.471; 0.477 | 0.5; 0.7 |
| nine lengths; runs that five trips took, not ten | 0.490; 0.491 | 1.4; 1.2 |

Counting a trip once needs no guess at what a bus is, and keeps one vehicle's loop from being read back. Half of what a guess says is still wrong, since a past says little
of where a trip will end. An earlier trial had 0.0735 for such runs alone on the small city. We did not reproduce that, and found no cause: its model guesses no better there (0.409 against 0.406).

The contact's length now goes by the likeliest turn, which takes its mean error from 1.86 s to 1.72. That gained no picture (0.0752, against 0.0750 by the mean of all turns). Better estimates of a vehicle's pace gained 0.03 s.

The price is privacy: a tablet without a route tells 24 sites of its past, where it told three. Its questions overlapped before, so they could be joined, but now one says as much as eight minutes of them.

### Calibration
A forecast that is off by a random factor is too high on average where it is high. The blend with a title's own views mends that for the head, but the tail has too few. So a local
regression first turns each forecast into the views of titles like it. New titles are left out: stale forecasts of old titles would flatten the fresh ones.

The first form had no least number of views. With a dozen, the curve was luck, and two tests of repair during a release failed on the placement that came of it: early chunks were short for 549 s where 400 are allowed.
Calibration now waits for 1,000 views. That repair was so slow on an odd placement was not looked into.

### The planner's weights
A miss on an idle road now weighs a tenth. A radio also counted as full sooner, which round 2 replaced. We first did that for every catalogue. With one rendition the small plain evening was then 3.51% late against 3.34%, and a hurried
release lost a quarter of its gain. So only ladders have the new weights.

### A copy's doubt
Every copy ahead was missed one time in five. It is now 0.35 where a small bid would lose 0.4 of the radio, and 0.08 elsewhere or with a second copy.
Trusting idle radios more, without doubting full ones more, gained nothing (0.0711).

### What it cost a release's night
A relay turned urgent at 25 s, not 35. On idle links that left more to cellular: two hours of a night lost 0.0058 for 0.0053, and were 1.9% late for 1.5%. At 35 s they were back at 0.0053 and 1.4%.
With 25 s only where viewers fill the backhaul they were 0.0055 and 1.7%, and with a crowd required too (5f931d4) 0.0054 and 1.6%. In a crowded centre 25 s gains nothing (0.1006 against 0.1002), so it is 35 again.

### The ladder's lead over its largest rung
Over the 24 cities of `TestALadderLosesLessThanItsLargestRungOnAsMuchCellular`, the ladder's lead of 0.060 in sum became a lag of 0.002, and the test failed. The ladder had not got worse: over 72 cities it went from
0.0597 to 0.0598, and the single rung from 0.0696 to 0.0683. We left the test alone, and looked for what the ladder wastes where cellular is cheap.
On 8 other cities at such a budget, where the ladder lost 0.370 in sum, a cushion of 8 s gave 0.351 for 6% more cellular. Earlier mending, more early chunks and cheaper steps gave nothing.

One form of round 2 passed the test, and the next failed it by 0.054, so we measured again on those 8 cities. A view was as fearful with cheap cellular as with dear, and bought early what the road would have brought.

| 8 cities, in sum | loss | cellular |
| --- | --- | --- |
| round 2 | 0.469 | 1.64 |
| no markup on a rung's bytes, and no doubt of cellular | 0.431 | 1.72 |
| a margin of 2 chunks, not 6 | 0.411 | 1.56 |
| that, and `rivalsAnswer` 0.1 | 0.386 | 1.49 |

All four now shrink with the price of cellular below 2/3 (`caution`).

### What failed
Each is against 0.0711, but for the first two, which are against 0.0734.

| trial | small |
| --- | --- |
| a least price for far chunks, since a quiet road may lead to a busy one | 0.0805 |
| a fifth of the least bid for a relay | 0.0732, for 2% more origin load |
| a discount over 700 s, and a quarter of that least bid | 0.0722 |
| counting on more of a busy link (`rivalsAnswer` 0.1) | 0.0726 |
| trusting guesses less (0.5) | 0.0710 |
| a margin of 3 chunks | 0.0708 |
| less patience at the radio, and a smaller bonus for relayed chunks | 0.0704 |
| those two, and the copy's doubt, which alone gives 0.0703 | 0.0702 |
| relay copies on the quietest 45% of the sites, not 75% | 0.0705. Not kept: it leaves relays fewer uplinks, and we did not measure that |

## Round 2: who loses, and why
We had written that the tablet's constants were at a flat optimum. That was true only of the small city, where buses on short lines have much of the loss and radios are seldom short.
So we chose a city whose crowds and shares of backhaul match the whole one's: *centre* is 700 points of Porto, seed 4, with a focus of 2.5, a forecast error of 0.3 and no surprises, scored from 1,000 to 1,500 s.
A run takes two minutes of one core, and chance moves its loss by about 0.0004. We joined every transfer with its bid, the tablet's forecast, and the copies that the vehicle really met.

- **85% of the loss after a view's third minute is in views that meet under a fifth of their chunks.** They are 29% of the viewing. Most other views meet over four fifths.
- **Those views hardly pass a quiet site.** Had each got all that the radios of its quiet sites could carry, the loss would be 4% less. Relays for others that could have moved there are 0.01 of the demand. So the idle half of the city is out of reach, and we gave up deeper staging.
- **The forecast of copies is right.** Of the relays for the next 200 s that a tablet without a route gave 2%, 25% and 53% of being needless, 1%, 31% and 67% were.
- **Busy backhauls waste little.** 4 to 5% of what they pull is never played. Knowing a view's length better could save only that, and far takes that bid next to nothing.
- **The last copy of 4.4% of all chunks is passed by** (with surprises), three quarters of them where the crowd is over 8. The worst sites have a weak signal or a short stay.

| centre, each on top of the last | loss | late |
| --- | --- | --- |
| round 1 | 0.1006 | 25.3% |
| popularity to the power 0.85, and the fullest radio serves a quarter, not 0.4 | 0.0964 | 24.9% |
| 150 sure misses listed, not 48, which starved the staging (alone: 0.0995), and urgency at 35 s | 0.0955 | 24.9% |
| the fullest radio serves 0.12, and a radio serves by its site's stay (about 0.001 each) | 0.0947 | 24.3% |
| the tablet's and the site's rules that are kept below, and two that are not | 0.0896 | 23.9% |

The tablet's rules were fitted in factorial designs of 16 runs, which give each one's own effect to about 0.0003.

| change | loss | late, in points | kept |
| --- | --- | --- | --- |
| a step weighs 1.3, not 2; 0.75, not 1.2 | **-0.0041**; -0.0005 | -0.2; +0.1 | 1, which is what it costs, so the constant is gone |
| a rung's bytes count 1.1 times | -0.0015 | +0.1 | yes |
| cellular fails a plan twice as often as its mean rate says | -0.0013 | -0.2 | yes |
| a pull may end 1.3 s before its tablet leaves, not 2.5 | -0.0008 | 0 | 1.5 |
| patience at the radio 5.5, not 3.5 | -0.0003 | -0.2 | yes |
| a last copy bids 0.25 more | -0.0003 | -0.05 | 0.2: it also takes 1% off the origin load |
| a discount over 750 s | -0.0012 | -0.1 | no: a release's night was 1.7% late |
| `rivalsAnswer` 0.1 | -0.0003 | -0.3 | no: a view then bids too little before a jam |
| take full copies while rung 1 is planned | -0.0005 | -0.1 | no: little for one more rule |
| count on no copy at a hopeless radio | +0.0012 | 0 | no |
| a sharper curve of shortage; a margin of 3 | +0.0011; +0.0015 | -0.2; -0.1 | no |
| stage on less likely turns; discount takes less | +0.0007; +0.0024 | +0.1; +0.1 | no |

Our reading of the first row is that dear steps kept a view on one rung while the price moved, and had it pass by short runs of copies.

With short rides and half the views resumed, a power of 0.95 lost 5% less than 0.85, so we kept 0.92. With that, the floor for jams, and without the two rules that are not kept, the centre loses 0.0917 and is 24.9% late.

| 400 to 1,500 points: loss, late, cellular load | the last release | now |
| --- | --- | --- |
| 1,500 points of the street evening † | 0.0418, 12.2%, 0.027 | 0.0313, 9.7%, 0.027 |
| a street evening from our own generator † | 0.0875, 19.9%, 0.026 | 0.0695, 18.4%, 0.026 |
| Porto Alegre, imported, where many vehicles are out of range † | 0.0308, 16.4%, 0.158 | 0.0312, 16.4%, 0.158 |
| short rides, poor forecasts and a crowded centre † | 0.245, 41.9%, 0.029 | 0.234, 41.1%, 0.029 |
| short rides with good forecasts, on another seed | 0.136, 31.9%, 0.029 | 0.133, **32.9%**, 0.030 |
| rush, on which the referee agrees | 0.164, 26.4%, 0.028 | 0.146, 26.0%, 0.029 |
| power cut | 0.114, 26.4%, 0.033 | 0.103, 25.3%, 0.033 |
| two hours of a release's night | 0.0053, 1.5%, 0.009 | **0.0059**, 1.2%, 0.006 |

† With a power of 0.85 and the two rules that are not kept, and before `caution`. On the centre that form loses 2% less.

The night had gone to 0.0056 without this entry. None of seven switches moved its loss by much over 0.0001. The whole city was not run for this round.

### What failed
| trial | result |
| --- | --- |
| Charging the planner for airtime by band, so that crowded radios hold early chunks | Small: 0.0721, 0.0784 and 0.0873 as the charge rose, against 0.0704. The opposite gave 0.0803 |
| Popularity to the power 0.7 | Centre: 0.1018 against 0.0975, though 0.9 points less late |
| More weight for the first minutes, for first chunks, or for the busiest journeys | Each within 1%, and none better |
| Hot stock that bids 0.4, 0.8 or 1.6 for each hit, down to idle sites | 400 points, minutes 30 to 55: 0.0867, 0.0857 and 0.0854 against 0.0863, for 2% more origin load. With no stock at all, 0.0888 |
| With one rendition: deeper staging, a longer discount, the radio by its stay, relay copies on quieter sites | 700 points, 4.6% late: each within 0.05 points |
| With one rendition: popularity to the power 0.85 | 0.2 points better there, and 0.3 worse on 400 points |

The plain evening gains only from the longer list and the later pull, 2% each. Its busy backhauls already go to chunks that are due within a minute and meet no copy, so only more hits can help it.

The simulator's profile is flat: plans take 27%, guides 17% and the sites' schedulers 17%. We only took repeated work out of three loops.

## What is left
- Half of the copies that busy sites send are met again later. Coding a title's chunks in groups would make every copy count. The planner's bound, which lets fractions of copies add up, is 6 points of miss below ours.
- A title that nobody forecast costs more than its stock recovers. It could take the place of a disk's least valuable lanes.
- Planning again by measured hits, in a closed loop, was not tried. The share that a radio serves is the planner's most sensitive input (0.6 at least, for 0.4, costs 10%), so that is what to measure.
- A view's length can't be told from its line, place or time in our scenarios, which draw it alone.

## The whole city, with everything merged
Seed 1, at 21173ab8. The referee agreed with the street evening.

| street evening | loss | late | starts, p99 |
| --- | --- | --- | --- |
| the old policy, under today's charges | 0.092 | 22.3% | 3.0 s |
| the first round alone, b66d9f8 | 0.0825 | 21.3% | |
| **merged** | 0.0886 | 21.75% | 2.55 s |
| without the main corridors' floor | 0.0874 | 21.5% | 2.55 s |
| without triage and the warning | 0.0878 | 21.8% | 2.52 s |

**The merged code lost more than the first round did alone.** The rules for jams explain 0.002 of that 0.006, and round 3 looks for the rest.

The plain evening is 3.00% late, for 3.30%, and stalls 0.16% for 0.57%. The street rush loses 0.182 and stalls 0.003%.

## Round 3: a city that behaves like the whole one
The small cities differed from the whole one in three ways.

- **Their windows lay in the start's debt.** All views begin together, so the price of cellular rises to 3 and takes twenty minutes to settle, near 0.7. Round 2 was fitted at prices that a steady evening doesn't have.
- **Their districts never filled,** since each of two or three had a slice of the centre. The whole city's busiest have 3.6 times the mean viewing.
- **Their trips were short,** so views met the same sites again.

The *stand-in* is 1,000 points of Porto, seed 4, with a focus of 3, six vehicles a site, longer trips, buses on three legs, and twelve districts of 400 Mbps sorted by crowd. Its price is held at 0.7 for 600 s, its plan has 150 journeys,
and it is scored from 800 to 1,800 s. A run takes 260 processor seconds. Its median crowd is 14 for the whole city's 13, and it loses 0.0815 and is 20.7% late, for 0.0886 and 21.75%.

| stand-in, each alone | loss | late |
| --- | --- | --- |
| merged | 0.0815 | 20.7% |
| round 1's tablet and site, with neither quick start nor triage | 0.0842 | 21.3% |
| [the chunks after the first](quick-start.md#the-chunks-after-the-first) | 0.0798 | 20.7% |
| gentler surcharges (not kept: a fifth more starts are slow) | 0.0797 | 20.8% |
| those two, which the next rows are on top of | 0.0782 | 20.8% |
| **no lead on the radio for chunks that were already spare** (kept only for hot titles) | 0.0769 | 20.6% |
| each journey counted by itself | 0.0789 | 21.1% |
| 400 journeys; 1,000 | 0.0767; 0.0751 | 20.6%; 20.1% |
| six samples of 150, which a band's lanes take in turn | 0.0771 | 20.5% |
| a jitter of 2.5 levels in the ranking, not 0.5; of 5 | 0.0768; 0.0776 | 20.4% |
| **400 journeys and a jitter of 2.5** | 0.0754 | 20.2% |

So round 2 and the bundles were innocent. Round 1's weights for the planner lost 0.0800 for 0.0791, with four districts and the price held at 0.8.
We found two causes, the thinner sample and the quick start, with which a third of all views began in the lowest rung, where a fifth had. Neither was run alone at full size.

### The planner's sample
From 150 journeys to 1,000 the planner's own miss falls by 0.2 points, and the simulated one by 0.8. We read the difference as airtime, which its own miss leaves out. A band's lanes share one sample, so a site that is
lucky in it gets many of them, and then has more of one title than a contact can take. Several samples, or more jitter, spread them. The jitter costs nothing. The 400 journeys about double a plan's processor time,
which is a few minutes a day. With one rendition, 1,000 points are 4.72% late for 4.78%. Cities of under 1,000 points keep the old jitter: it was not measured there, and their placements stay byte for byte.

### A surcharge that stuck
A district counted as full when the mean rate of the sites that were heard fell below the best such mean. But sites differ by a factor of e, and at night a handful are heard. One lucky handful set a best that the district never had again,
and the surcharge rose to its ceiling. Run beside the new rule for a day in a town whose district was never full, the old one reached 10, and the new one stayed under 0.05. In the whole city's first quarter of an hour it had
put up to 0.3 on suburbs. Each site is now compared with its own past. The trial jam stalls 0.025% with this round's changes and 0.016% without, and its slowest starts take 4.7 s for 3.6. One run each can't tell those apart.

### What failed
| trial | loss |
| --- | --- |
| Runs of 6 chunks in one lane, or four lanes ranked alike, so that a view in rung 1 could step up for them. We expected the most of this | 0.0845 and 0.0824 for 0.0791, on a tenth less cellular. It is what pointed to spreading |
| Rung 1 for titles beyond the top 1,800, on busy roads | 0.0828 for 0.0791 |
| No patience at the radio for a tablet with four more good bids behind. Last copies of 3% of all chunks are passed by | 0.0877 for 0.0815 |
| The opposite: patience 12, and more weight on the rate | 0.0821 for 0.0782 |
| Hot stock down to 0.3 hits; stock for 1,300 s, not 1,800, with a later step down | 0.0964 for 0.0815; 0.0781 for 0.0782 |
| Lower bids for copies that may be met again | 0.0784 for 0.0782 |
| More doubt of cellular, and caution down to a price of 0.4 | 0.0825 for 0.0815 |
| Relay and stage twice as much at idle sites | 0.0775 for 0.0782, for 9% more origin load |
| Popularity to the power 0.85 | 0.0756 for 0.0754, and 0.2 points less late |

| 400 points: loss, cellular load | the last release | now |
| --- | --- | --- |
| short rides, poor forecasts and a crowded centre | 0.245, 0.029 | 0.214, **0.031** |
| rush | 0.164, 0.028 | 0.143, **0.029** |
| power cut | 0.114, 0.033 | 0.099, 0.033 |
| two hours of a release's night | 0.0053, 0.009 | 0.0044, 0.007 |

### The whole city after round 3
Seed 1, one run, with no referee: **0.0826 and 20.9% late**, at a cellular load of 0.0298. The slowest 1% of starts take 2.56 s. The aims were 0.070, 18% and 2 s.

That is 7% less loss than the merged code, as the stand-in foretold. But it is only level with round 1 alone, though it has the rules for jams too, which cost 0.002. The stand-in had it well ahead,
so it ranks today's changes rightly and round 2's tablet perhaps not. Its vehicles are in range 96% of the time, and the whole city's 92%. The 34 lightest districts now play 5.3% of their time in a smaller rung, for round 1's 4.8%.

Next: give the stand-in gaps, or run round 1's tablet on today's plan at full size. Also damp the price of cellular. The window's first minute loses 0.063 and its twelfth 0.087, which looks like the swing that we saw on 1,000 points.

### The whole city on the finished code
[The manual](../docs/performance/city.md) has the runs at 6d35d4f. Every aim for the whole city is missed:

| | measured | aim |
| --- | --- | --- |
| street evening: loss, late, starts' p99 | 0.0837, 21.0%, 2.55 s | 0.070, 18%, 2 s |
| plain evening: late | 2.92% | 2.2% |
| short rides, poor forecasts and a crowded centre: loss | 0.1956, for 04da27c's 0.1963 | 12% less |
| 128 GB: the street's loss, and the plain evening's late share | 0.052, 1.49% | 0.045, 1% |
| the unseen jam: stall, and its worst 1% of views | 0.61%, 190 s | 0.5%, 150 s |
| announced | 0.17% | 0.1% |

The third row is the lesson. On 400 points that city had gained 12.6%, and at full size it gains nothing, and is a point later (39.5% for 38.5%). A stand-in can't vouch for the whole city.
The street evening has lost 0.001 since round 3. The rules for stranded crowds and for lone views came between, and I did not run them apart.
