# Why a real town loses twice what the simulator says

**The problem.** A town of 12 sites and 30 tablets, run as the shipped programs on clean emulated links, lost 0.080 of its viewing. `roadside sim` gives 0.038 for the same scenario. The aim is 0.055.

## The method

Both run package `fetch`, so one build with a line printed for each of its orders, answers, plans and hand-overs gives two traces that can be laid side by side, view by view. The sites also printed each radio sample, and each pull's grants and progress.
Each difference was then put into the simulator by itself, on 24 other towns of the same kind. That takes five seconds, where a real run takes seven minutes.

**No real run here was quiet.** The machine had a load of 110 to 160 on 32 cores, and each town had three. The emulator was late with 1 to 3% of the packets, and the benchmark calls all such runs inconclusive.
With 14% late, the clean town lost 0.37. Cores differed too, so two runs side by side compare only if they share the same ones. Believe the simulated gains before the real ones.

## The causes

The first row is the simulator as it is, at 0.029. The others are each on top of the second, so they add up only roughly.

| what differs | simulated | real | adds to the loss |
| --- | --- | --- | --- |
| nothing | | | (0.029) |
| The clock. An HLS player is taken to start when it has its first chunk, and half a chunk further on if it resumes. The scorer starts it after 2 s | | | 0.006: 0.003 and 0.002 apart |
| **A cellular get's start was taken for the link's rate** | a round trip | 0.15 s more, and 0.13 more again after each get that is given up | **0.017** |
| **What a backhaul carries while pulls wait** | 19.1 Mbps | 16.3 when calm: 17.3 from the origin, 15.2 from neighbours. 12 to 13 when short of processor | **0.012** at 15.8, and 0.006 at 17.2 |
| What a radio carries of its link, in a tablet's turn | all | 0.83: 0.94 when calm, 0.76 in a turn's first 0.1 s, 0.67 above 120 Mbps | 0.004 |
| From a view's start to its first request | 0.10 s | 0.26 s | 0.0004 |
| The first guess of 2.5 tablets at once, if they shared fairly | 1 | 1.0 to 1.5 after five minutes, and 1.2 to 2.0 on rough links | 0.0004. Unfair sharing was not simulated |
| **All but the last together** | | 0.080 | (**0.075**) |

These did not differ: from joining to the first look (0.06 s and 0.08), guides (all came), chunks staged (166 and 173), chunks asked for and not held (35 and 31), and bytes fetched after a view's end (0.2 of 9.7 GB).
Nothing stalled. The loss is all picture, and most of the excess is in a view's 2nd to 16th chunks.

I expected the clock, the neighbours and the radio's flags to be the causes, in that order. The largest was in none of them.

## Cellular: the start is not the rate

A get of 375 kB showed 0.4 to 0.9 of its link, and one that was cut off early as little as 0.05. Tablets pass these samples on to each other through the sites. A low figure chooses small rungs, whose samples are lower still.
And a get was judged 0.46 s after its request, when a new connection had brought 55 kB. It was given up for a smaller rung, which closed the connection, so the next began with handshakes again.

| simulated, with the real delays | loss | cellular |
| --- | --- | --- |
| as it was | 0.0525 | 0.0225 |
| the start is left out of samples | 0.0461 | 0.0234 |
| a get is judged only after its start | 0.0454 | 0.0251 |
| both | 0.0350 | 0.0275 |
| both, and the start is allowed for in a get's time (**as built**, in a model of it) | 0.0349 | 0.0282 |
| both, and a warm connection is always at hand | 0.0349 | 0.0285 |
| no delays at all | 0.0354 | 0.0293 |

So the delays themselves cost nothing, and keeping connections warm was not built. A start ends 0.2 s after the first byte, at a third of the bytes, or 0.6 s after the request, whichever is first. The simulator reports none, and is unchanged.

**A tablet that trusts its link uses it more.** With all causes in, the loss goes from 0.0745 to 0.0538, and cellular from 0.030 to 0.037. The price follows the budget only over minutes, and a town lasts five.
With a lower budget, for the same 0.029 as before, the loss is 0.066. So two fifths of the gain are free, and the rest is bought.

## The radio: a newcomer that is crowded out

Two sends in one queue don't share it. One that was up to speed kept 50 Mbps while a new one got 4 for half a second. The first was not slowed, which counted as a second stream, so the site went on sending to two.
The newcomer's samples then got its requests refused. Where the others get under 0.4 of a tablet's share, the mean of all now counts.

| sites that ended at one tablet at once | |
| --- | --- |
| seed 1: before, in two runs; after, in two | 7 of 24; 22 of 24 |
| seed 2, which was calmer: before; after | 10 of 12; 11 of 12 |

On rough links the mean figure fell only from 1.7 to 1.4. A first try used the mean wherever it was the lower. The noise of signals then held a real 2.5 at 1.8. Pinning the figure at 1 lost 0.102 beside 0.129, but on the better cores, so that is at most the gain.

## Real runs

Both changes together, on seed 2, which had not been looked at. Each pair ran at once on the same six cores. The clean pair had 0.8% and 0.5% of its packets late, and the simulator gives 0.032 for it.

| one run each | before | after |
| --- | --- | --- |
| clean: loss; stall | 0.128; 0 | **0.106**; 0 |
| clean: cellular load | 0.039 | 0.041 |
| clean: what tablets take cellular for, where simulated ones say 8.6 Mbps | 4.4 | 6.0 |
| rough, the first 180 s, from the traces: loss of picture | 0.178 | **0.131** |
| rough, likewise: megabytes over cellular | 220 | 193 |

**The aim is missed.** The first round, on seed 1 and with three cores each, lost 0.10 to 0.16 with these changes, and had no equal run without them. The two changes were not run apart on equal cores.

The rough pair ended at 0.143 and 0.109, with cellular loads of 0.046 and 0.043.

## On a quiet machine

aa21c153 and ea65d293, which lacks the two changes above, ran in turn on a machine that did nothing else. Each ran three seeds three times, with no last resort. No run was inconclusive, and no chunk was wrong.

| | viewing loss: mean, and range | cellular load | from neighbours | the origin's egress |
| --- | --- | --- | --- | --- |
| clean, before | 0.077; 0.069 to 0.083 | 0.032 to 0.054 | 9 to 13% | 0.65 to 0.69 |
| clean, after | 0.080; 0.062 to 0.099 | 0.034 to 0.046 | 48 to 53% | 0.36 to 0.39 |
| rough, before | 0.496; 0.469 to 0.543 | 0.078 to 0.087 | 9 to 16% | 0.49 to 0.58 |
| rough, after | 0.115; 0.100 to 0.157 | 0.039 to 0.055 | 23 to 27% | 0.54 to 0.58 |

The three rough runs' means were 0.125, 0.112 and 0.108. A run took 1.3 times the processor time, the emulated links and set-up included.

## What failed: a head start for relays

A relay's first 250 kB take 0.3 to 0.6 s after its turn has come, and from a busy holder it may need 1.3 s to reach its rate. A connection gains rate only while it is read, and the next pull was read for 32 kB.
[The trial](town-gap-head-start.diff) opens it 0.5 s sooner, reads its first 0.3 s beside the running pull, and lets a displaced relay fill gaps for 0.4 s.

| Mbps | without | the head start alone | with the earlier opening |
| --- | --- | --- | --- |
| one site with busy holders, single runs | 14.6, 14.8 | 13.6 to 15.4 | 14.9 to 16.2, but the origin sent 30% for 15% |
| the town after 130 s: from neighbours; all | 15.2; 16.3 | | 16.2; 16.6 |

The town's loss after 150 s was 0.0665 and 0.0662. It keeps holders' uplinks for longer, so it is not in.

## What to try next

1. **Measure on a quiet machine,** with six cores for one town. Its first 100 s fill three, and hold half of the loss.
2. **A floor under the origin's window,** as relays have. It keeps 30 ms queued, so any longer wait for the processor idles the backhaul: lone pulls from the origin ran at 11 to 13 Mbps then. The floor must go by the site's measured rate, and not the configured one.
3. **Standby pulls take from an urgent one.** Any split of the link is stable, since the running pull's window sees the others' queue. A view's second chunk took 1.6 s for 0.65 that way. Give them nothing while it is nearly due.
4. **A turn's start on the radio** is left out for four of the *shortest* round trips. It lasts four of the present ones, which on rough links are up to twelve times as long. This is the cellular fault again, and likely the rough town's largest. It was read, and not run.
5. Hold a first chunk until it is due, unless the second is in hand. That is worth up to 0.003, and makes starts slower. Putting the clock back instead would only suit the scorer: real players would stall.
6. The simulator should charge cellular's start, and the rates in the table.
