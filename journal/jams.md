# Why views still stalled in a jam

## The problem
With [one policy](one-policy.md) the whole rush's worst 1% of views still stalled 32 s, and a jam that the history lacks stalled 1.45%. The suite's small jams stalled 0.001%,
so they could not show why. We traced every eighth vehicle of the whole cities: its buffer, prices, plan and what it got, at the end of each contact.

| what the traces showed | why |
| --- | --- |
| In a crowd of 100, with cellular down to a fifth of its rate, half of its bytes still bought picture. The price took 400 s to go from 0.8 to 3 | The surcharge is an integrator behind 100 s of delay. We had made it slow on purpose, since a quick one swung |
| Views crossed the jam with 0 to 3 chunks in hand, and stalled at the first site with a weak cellular signal | A plan bought 4 chunks early, whatever their size. A contact plays 3.3 |
| In the middle of an unseen jam, the price four minutes on was 0.1 to 0.5 | The forecast's times are the history's, so it had the vehicle out of the jam three times too soon. Guessed routes left it at the next corner |
| Everyone with an empty buffer bid 15, also those with 23 Mbps of cellular at a price of 1 | The forecast doesn't count cellular as supply, rightly. But the bid should |
| A district with dead patches had a surcharge of 10 | A mean of logarithms took no signal for a full link |
| Two fifths of all requests were refused at once | An outbid view asked again each second |

The small jams had missed it because half their fleet is in the jam. The budget's price goes to its ceiling there, which does the surcharge's work, and their districts are never full.
With a district of 250 Mbps and the price held at 1, they stall as the whole city does, in two processor minutes.

## Each change by itself
Those two cities, seed 2, one run each: loss and stall.

| from the policy as it was | seen jam | unseen jam |
| --- | --- | --- |
| nothing | 0.440, 0.60% | 0.417, 1.88% |
| **a surcharge at the site,** in proportion to its slowdown: 3; 8 for each factor of e | 0.424, 0.28%; 0.425, 0.22% | 0.398, 1.38%; 0.389, 1.07% |
| **early chunks by their bytes,** and from 10 s ahead | 0.446, 0.18% | 0.402, 1.02% |
| **bids capped where cellular helps** | 0.435, 0.55% | 0.416, 1.89% |
| choose rungs by cellular's rate here, not the route's | 0.436, 0.46% | 0.412, 1.67% |
| give half the weight to the leanest guessed route | 0.439, 0.61% | 0.412, 1.76% |
| count on half as much of a busy link, not three quarters | 0.444, 0.64% | 0.415, 1.75% |

A proportional term has no memory, so it can't wind up, and its delay is one contact. It doesn't replace the district's: without that, the two stalled 0.39% and 1.36% for 0.13% and 0.69%.
It needs a rate to compare with, and only the site's own past gives one, since signals differ by a factor of 50 from one corner to the next.

| on top of the first two | seen jam | unseen jam |
| --- | --- | --- |
| nothing | 0.424, 0.106% | 0.378, 0.54% |
| **a cushion of 2 s,** not 4 | 0.433, 0.026% | 0.376, 0.45% |
| of 10 s | 0.428, 0.32% | 0.395, 1.24% |
| **double the pause after each `outbid`** | 0.423, 0.071% | 0.380, 0.58% |
| the lowest rung weighs 1 on busy roads, not 0.4; 3 | 0.427, 0.066%; 0.436, 0.105% | 0.378, 0.49%; 0.382, 0.28% |

We had guessed that a larger cushion would help. In a full district it only takes over cellular what the radio would have brought. More of the lowest rung costs the small evening 0.003 and 0.014, so the planner stays as it is.

| on top of all so far | seen jam | unseen jam | evening |
| --- | --- | --- | --- |
| nothing | 0.430, 0.034% | 0.376, 0.49% | 0.102 |
| **sites measure how long tablets stay** | 0.429, 0.037% | 0.371, 0.41% | 0.102 |
| and the leanest guessed route has half the weight | 0.431, 0.038% | 0.372, 0.42% | 0.102 |
| and **the road may stay as it is here:** 0.25; 0.4; 0.6 | 0.424, 0.028%; 0.425, 0.016%; 0.433, 0.016% | 0.365, 0.33%; 0.363, 0.30%; 0.373, 0.45% | 0.101; 0.100; 0.103 |
| 0.25 without the measured stays | 0.425, 0.022% | 0.368, 0.47% | |

The last rule is cruder than any we had planned, and beat them. The forecast's errors are not independent: when it is wrong about the next site, it is wrong about all of them, in the same direction.

## Two things that we got wrong on the way
To save code we had the district average its sites' slowdowns (d1fe33d), and checked that only on cities whose districts fill late. A site needs minutes of samples for its best rate, and a district seconds.
Where the district is full from the first minute, no site ever sees the best, and the two small jams stalled 0.36% and 0.83%, for 0.085% and 0.55%. The district has its own best again, from live signals only.

And counting early chunks by their bytes let a plan buy 16 of a middle rung. At the start of a run that left a debt, which held the price at its ceiling for the rest of it.

| early chunks count by their bytes | standing vehicles: loss, cellular load | street | seen jam: stall |
| --- | --- | --- | --- |
| in every rung | 0.248, 0.043 | 0.178, 0.038 | 0.085% |
| **in the lowest** | 0.243, 0.031 | 0.176, 0.030 | 0.076% |

Those two mends cost Porto 0.003, as the next table shows. We kept them, since a district that is always full is the worse case.

## The whole city
Seed 1. The traces were of this seed too, so it is not a clean test, though the constants were fitted on the small cities.

| | evening: loss | rush: loss, stall, worst 1% | unseen jam: stall, start p99 | no cellular in a tenth: stall |
| --- | --- | --- | --- | --- |
| before | 0.090 | 0.192, 0.073%, 32 s | 1.45%, 3.8 s | 0.29% |
| with all of the above but those mends | 0.089 | 0.184, 0.016%, 9 s | | 0.018% |
| with them | 0.091 | 0.188, 0.020%, 11 s | 1.03%, 9.9 s | 0.023% |

The unseen jam is still far from 0.3%, and its starts have become slower. We did not find which change did that. A likely cause is that cushions keep the district's cellular busy, where a start had found it free at times.
Nearly four fifths of its stall is at sites with over 150 tablets, whose radios are full, and where only 0.07 of each chunk played comes from a placed lowest rung. The next thing to try is to place that rung by the bulletin, within minutes.

## Short rides
With rides of 300 s the whole city loses 0.158, and had lost 0.153. Seed 2, scored for 600 s:

| | loss |
| --- | --- |
| as it was then | 0.168 |
| without this entry's surcharge, measured stays and "as it is here" | 0.167 |
| a margin of 4, more trust in supply, and later urgency | 0.166 |
| without [stock](following-demand.md) | 0.162 |

Stock had taken every view to last 20 minutes, and now goes by the measured length. That change was not run by itself. The 0.158 has it.

## No cellular
On a small city with none at 70% of its sites, and gaps, we stall 0.21% and the lowest rung alone 0.07%. A margin of 30 or 60 chunks where cellular is dead gave 0.19% and 0.18%, for 0.009 and 0.024 of loss.
Bidding for a hole 50 s sooner gave 0.18% for 0.017, and more of the lowest rung on the disks nothing. None stayed. Those stalls are gaps of a minute with no link at all, and only a view that holds minutes rides them out.

## No history
With no history every road looked empty, so the centre got no floor, and pinning rung 1 beat us (0.338 against 0.345).

| the crowd is taken to be | loss |
| --- | --- |
| none | 0.345 |
| 5; 10; 20 tablets for each site, spread as trips along the road graph are | 0.330; 0.303; 0.351 |
| **25** everywhere; 40 | 0.306; 0.360 |

The even crowd is as good as the best spread one, and needs no trips.

## Ample cellular
The ladder then lost to its largest rung alone at the same cellular load, 0.061 against 0.055. It judged the link by a geometric mean, which is right for one chunk and too low for a run of them. Allowing for the measured spread gave 0.051.
Then [the one-rung tablet got better](late-chunks.md), and they were level again. Chance alone was giving sites with few samples a surcharge. Believing a slowdown by half at 15 samples, not 6, gives 0.0494 against 0.0498.
That is inside the noise: with 25 the pinned rung wins by 0.001. It cost the small seen jam 0.008. So with ample cellular, choosing rungs only buys the same loss with no stall.

## The suite against 1d9dda6
Loss and cellular load. The old policy had no budget.

| | 1d9dda6 | now | now, with a larger budget |
| --- | --- | --- | --- |
| street | 0.175, 0.037 | 0.176, 0.031 | |
| jam | 0.434, 0.081 | **0.508**, 0.044 | 0.414, 0.089 |
| unseen jam | 0.410, 0.071 | **0.441**, 0.051 | 0.380, 0.091 |
| short rides | 0.128, 0.018 | 0.098, 0.028 | |
| standing | 0.201, 0.074 | **0.241**, 0.031 | 0.192, 0.068 |
| no history | 0.746, 0.005 | 0.309, 0.048 | |
| thin cellular | 0.203, 0.020 | 0.155, 0.027 | |
| ample | 0.042, 0.020 | 0.032, 0.021 | |
| slow joins | 0.086, 0.017 | 0.067, 0.023 | |
| other rungs | 0.256, 0.050 | 0.265, 0.032 | 0.206, 0.057 |
| power cut | 0.182, 0.070 | **0.215**, 0.048 | 0.165, 0.075 |

The four that are worse are worse by what the budget holds back.

## The unseen jam again: triage and a warning
The whole unseen jam stalled 1.21%, and its worst 1% of views 333 s. First the limits. The lowest rung is 0.75 Mbps, so a backhaul carries 27 views and a radio 100 to 120.
Midway through, 77 sites have 80 to 150 tablets and 17 have more, and one district has 3,700 tablets at sites of over 100, with cellular for 1,300. So the radios nearly suffice, but only if the disks have the lowest rung.
They had 6% of their room in it. [Placement](jam-placement.md#a-jam-on-any-main-corridor) is therefore most of the cure, and this part is the rest.

The trial city is `roadside city --kind rush --street --unseen-jam --aps 500 --vehicles 3500 --seed 3 --warmup 300 --scored 900 --jam-share 0.6 --district-mbps 300`, at 150 processor seconds a run.
Like the whole city's, its jam is where the usual crowd is already 30 to 80. One run each, and the price of cellular makes runs chaotic, so take 0.04% and 0.10% as alike.

| alone | stall | worst 1% | loss |
| --- | --- | --- | --- |
| nothing | 1.44% | 95 s | 0.576 |
| the access point weighs bids by each tablet's rate | 1.35% | 95 s | 0.571 |
| a swamped one refuses urgent requests from the edge of its range | 1.76% | 107 s | 0.584 |
| a better rung bids no more than its picture and the lowest rung's bytes are worth | 1.37% | 96 s | 0.575 |
| triage, and a cushion for warned views | 0.33% | 40 s | 0.589 |
| the corridor's placement | 0.26% | 36 s | 0.536 |

We had guessed that rescues at the edge of range ate the airtime. They take 5 to 20% of it, and refusing them only moves them to a full district. Nothing at the access point gained, so it is unchanged, and older ones serve triage as well.
We did see that radios send most in the third eighth of a contact, at 0.85 of the peak, and little in the fifth, at the peak. That is so in a usual evening too, and is left.

| with that placement | stall | worst 1% | loss | loss if history had the jam (0.499 before) |
| --- | --- | --- | --- | --- |
| triage on any one sign | 0.04% | 12 s | 0.548 | |
| a cushion wherever a crowd of 100 is near | 0.06% | 17 s | 0.563 | |
| triage on two signs, no better rung at any site of over 60, and a cushion in the jam too | 0.10% | 22 s | 0.578 | 0.536 |
| triage on two signs, and no better rung only where cellular is strained | 0.12% | 24 s | 0.550 | 0.511 |
| **and a cushion before the jam** | 0.10% | 22 s | 0.558 | 0.517 |

The first row looks best, but one sign alone is met at every busy site with a weak cellular signal, and an earlier trial of it cost a usual evening 0.007. Two signs cost it 0.0004 with the placement.
The cushion gains little stall, but takes the slowest 1% of starts from 5.9 s to 4.1 (13.6 before). The seen jam pays 0.018 of loss, and stalls 0.019% for 0.156%.

Seed 2 of that city jams roads whose usual crowd is 3 to 14, with 180 to 290 tablets a site. It stalled 5.4%, and no mix of these rules took it below 4.3%. Its radios are too few, and its disks are unprepared.

### The whole city
Seed 1, with `--warmup 600 --scored 1400`, one run of 4,900 processor seconds: **0.79% of stall, and 231 s for the worst 1%**, from 1.21% and 333 s. The aim was 0.5% and 150 s, so the trial city misled us.
Its sites have at most 210 tablets, and the whole city's worst have up to 570. Their district still stalls 10% of the time, as seed 2 does. Such a site needs several times its radio, so views must arrive with minutes in hand.
The next trial should be on seed 2 or on 1,500 points, with no better rung taken anywhere on the way into such a site. That rule took seed 2 from 5.1% to 4.3%, for 0.09 of loss.
