# Choosing rungs

## The problem
Where supply falls short, views stalled: 6% of the time on a 1,000-point street evening even with measured links. Every chunk one rung down ends that, and loses 0.33.
The art is to step down as little as possible. Each step up or down costs as much as a chunk played a rung lower, so one chunk that drops between two good ones costs 1.

Figures are `viewing_loss` from `roadside sim` on seed 2, one run each. *Small* is 1,000 points, scored from 1,200 to 1,800 s. *Full* is the whole street evening, from 1,500 to 2,100 s.

## Designs that we weighed
| design | why not |
| --- | --- |
| BOLA on the buffer | A tablet holds chunks out of order, up to 40 minutes ahead, so it has no one buffer level. It is the peer, below |
| Prices for "all at rung r", and a test at the margin | Worked through on paper. Chunks held at rung 1 do nothing for the price of rung 0, so a view that has once stepped down never comes back |
| Dual iteration with a Viterbi pass | Loss is linear between two rungs, so all blocks flip together at one price |
| **Raise from the lowest rung, a step at a time, nearest block first** | Built. It is exact for cumulative limits, and costs three passes over the blocks |

Bids are for a byte. So a popular title, which lacks a seventh of its chunks, can outbid a tail title for them and keep its picture. That was not designed: it
falls out, and in one early run the top titles lost 0.026 by their rungs where the tail lost 0.243.

## Round 1: it works at once
| small | loss | reduced | stall | cellular load |
| --- | --- | --- | --- | --- |
| pinned to rung 0 | 0.248 | 0 | 6.2% | 0.139 |
| peer pinned to rung 1 | 0.339 | 100% | 0.13% | 0.012 |
| first version | 0.138 | 30% | 0.004% | 0.023 |
| a bid of 1 stands for less picture | 0.125 | 28% | 0.008% | 0.036 |

Of 0.127, the rungs were 0.114 and the steps 0.013. Views in their first six minutes were a fifth of the viewing and over a third of the loss, since they have loaded nothing ahead.

## Round 2: the placement matters less than we thought
We expected the gain from "half-size chunks cover twice as much". Giving the least popular 15%, 30% or 45% of plays rung 1 in place of rung 0 gave 0.137, 0.138 and 0.143.
At a backhaul price near the step's worth, a disk of rung 1 and a disk of rung 0 save about the same. So we gave each rung lanes of its own, placed by the journeys
that are likely to play it, which needed a second table format. Untuned it was 0.133 against 0.125, and after two rounds of fitting 0.119. The fit moved every
constant toward fewer small copies. Their use is where the radio is short, which a small city hardly has.

## Round 3: cellular is supply
Cellular was the last resort, so it came at the last moment, when a slow link could bring only a small rung. Fetching over it ahead of time, wherever relaying would take a high bid:

| small | loss | cellular load |
| --- | --- | --- |
| only as a fallback, after fitting | 0.121 | 0.030 |
| the plan counts on more of it, still only as a fallback | 0.099 | 0.079 |
| ahead of time, from a bid of 0.4 | 0.093 | 0.056 |
| from 0.25 | 0.072 | 0.094 |
| and the plan counts on it | 0.056 | 0.118 |

The full city gave 0.135 at a load of 0.023 before, and 0.106 at 0.057 after, but the slowest 1% of starts went from 2.9 s to 5.7 s. Its central districts are
full, and a start out of range shares that link equally with every early fetch. A tablet's own rate can't show this, since places differ by a factor of three either way.
The mean over the last few access points can.

## Round 4: the whole city, at the peer's cellular load
The best peer uses little cellular at full size, and we may use no more. So we ran a 16-run factorial over 15 constants on the whole city of seed 3, from 1,100 to 1,400 s.
Its runs lie along one line, from a loss of 0.169 at a cellular load of 0.008 to 0.121 at 0.043: most constants only trade the one for the other. Three moved the line.
A shorter expected view took 0.004 off, a planner that counts on some cellular and so places fewer small rungs 0.003, and earlier urgency 0.001.

| full | loss | cellular load | stall | start, p99 |
| --- | --- | --- | --- | --- |
| round 3, counting on cellular heavily | 0.109 | 0.062 | 0.089% | 5.7 s |
| the same, more warily | 0.101 | 0.053 | 0.024% | 4.1 s |
| **kept** | 0.126 | 0.021 | 0.003% | 3.1 s |
| with a still shorter view and earlier urgency | 0.134 | 0.021 | 0.003% | 3.1 s |

This gives picture away wherever cellular has room. The small city loses 0.123 with the kept constants, and 0.046 with those that use six times the cellular.
An authority with cheap data would want the other end, and there is no setting for it yet.

## A fault that a unit test found
With a bid of 1 worth two pictures, the last step down could never pay: it saves an eighth of a chunk and costs a third. The city's runs did not show it, since
rescue stepped down chunk by chunk. A shortage that no bid can cure now costs extra.

## The peer
`greedy` on `random`, with BOLA. We fitted it as we fitted ours.

| small | loss | cellular load |
| --- | --- | --- |
| buffer up to the first hole, 10 to 60 s; rungs placed 4:3:2:1 | 0.494 | 0.002 |
| 4 to 12 s; rungs 0 and 1 placed alike | 0.361 | 0.043 |
| placed 100:10:1, and it takes any better rung that is offered | 0.278 | 0.040 |
| the buffer is all that it holds | 0.189 | 0.086 |
| three rounds of fitting; it starts cellular 7.5 s early | 0.150 | 0.120 |
| placed 100:2:0.2 | 0.142 | 0.123 |
| `lru` in place of `random` | 0.161 | 0.140 |

Those constants collapse at full size (0.407, with 4.3% stall), for the same reason as ours. So the peer's defaults were fitted at full size too.

| full; BOLA's low and full marks | loss | cellular load | stall |
| --- | --- | --- | --- |
| 6 and 50 s | 0.329 | 0.045 | 2.2% |
| 20 and 120 | 0.290 | 0.029 | 1.0% |
| the same, with rungs placed 100:40:10:2 | 0.336 | 0.031 | 1.1% |
| 35 and 170 | 0.288 | 0.020 | 0.55% |
| the same on `lru` | 0.293 | 0.027 | 1.0% |
| 25 and 240, cellular 5 s early | 0.284 | 0.015 | 0.25% |
| 60 and 240 | 0.294 | 0.012 | 0.10% |
| 35 and 170, both lower near a view's ends | 0.285 | 0.036 | 1.2% |
| **60 and 260, likewise: kept** | 0.271 | 0.025 | 0.46% |

Without the lower marks near the ends, a town of short titles lost 0.69, since no buffer could reach them. With them it lost 0.34, and 0.18 with the small city's constants.
So no one set of constants is the peer's best everywhere, and on small cities its default is weaker than it could be.
