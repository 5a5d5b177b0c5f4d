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
