# Second copies only where the first is passed by

**Not kept.** It gained 3 to 7% on small cities, and 0.4% on the whole one.

**The problem.** The planner hedges against full radios: a copy at a crowded site covers only a share of a journey, so the road gets a second one.
That share was the same for every band, and as low as 0.36 in a crowd of 25. Hedging costs 3 points of expected miss on a small city (49.2% for 46.1%), yet without it that city loses 2% more.
So it was needed somewhere, and we did not know where.

## What tablets take
We recorded every 40th view of the whole street evening at 684c2c0a, for the first minutes of its window. The table has the played chunks of which just one full copy was met, and the share of them that were played from it.

| crowd at the holder | met 0 to 10 s before it was due | to 30 | to 60 | to 120 | to 300 | to 600 | to 1,200 | more |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| up to 2 | 0.34 | 0.45 | 0.63 | 0.92 | 0.96 | 0.97 | 0.95 | 0.84 |
| 4 to 8 | 0.43 | 0.64 | 0.80 | 0.92 | 0.95 | 0.95 | 0.88 | 0.55 |
| 8 to 12 | 0.43 | 0.72 | 0.87 | 0.92 | 0.94 | 0.93 | 0.75 | 0.29 |
| 16 to 24 | 0.38 | 0.61 | 0.79 | 0.86 | 0.87 | 0.85 | 0.53 | 0.03 |
| over 24 | 0.04 | 0.36 | 0.50 | 0.70 | 0.77 | 0.70 | 0.23 | 0.00 |

The lead matters more than the crowd. A radio with 20 tablets still sends 86% of what is due within ten minutes, since that bids most, and next to nothing that is due in over twenty.
So the early bands had second copies for nothing. A copy that is met in the last minute is often passed by too, since the chunk has been relayed by then.

## The options
Figures are the change in `viewing_loss`, one run each. *Tight* is a street evening on 400 sites of Porto, seed 3, with radios of 125 Mbps so that they fill as the whole city's do. It loses 0.0861, and chance moves that by about 0.4%.
Its rows are against 0.0844, which it loses with the large cities' jitter. *District* is 2,000 sites, seed 2, scored from 1,300 to 2,000 s. It loses 0.0452. The constants were chosen on tight alone.

| | tight | district |
| --- | --- | --- |
| **By band: the share that is left unsent is 1.3 × slack / (slack + 600 s) of what it was** | **-2.6%** | **-2.7%** |
| By pass: each stop of a journey counts with the table's chance, fitted by lead, stay and share of the radio. Full rung only | +0.0% | |
| that, without the last minute's discount | +2.1% | |
| that discount again, and far copies given up at 0.58 of the measured lead; at 0.33 | -4.1%; -0.8% | +2.4% |
| the first of those for all rungs | | +1.1% |
| for the full rung, at 0.7 of the lead, with the smaller rungs' prices raised to match at each site | | -2.2% |

Without that jitter, and so against 0.0861, the rule by band gave -1.3% with 200 s, -3.6% with a factor of 1.6, -3.3% with 1.1, and -3.3% with 2,500 s and 3.5. Its optimum is flat.

**The model by pass was my favourite, and it won on three small cities,** by 5.7%, 10.5% and 6.8% with the jitter. On the district it lost. It lowers what a full copy gains at a crowded site, and not what the lowest rung's does,
so the floor for jams took 39% of the busiest disks where it had 14%. With that mended it is no better than the rule by band, and ten times the code. [The diff](copies-that-are-taken.thinning.diff) has its form for all rungs.

The jitter of large cities gains 2.0% on tight. It stays off below 1,000 sites: with it, another day's traffic moved a third of a test city's bytes, where 2% are allowed.

Catalogues of one rendition are planned as before. On a small plain evening the model by pass was 1.52% late, for 1.63% with the same jitter and 1.57% without, at 0.02 more egress. The rule by band was not tried there.

## The result
**The rule costs a rush picture.** The gain is at the most crowded sites, and in a rush those have little airtime for near chunks either. These two cities of 400 sites were not used to choose the rule, but they were for its bound.

| near chunks are served | evening, seed 4: 0.0676 | rush, seed 3: 0.1099 |
| --- | --- | --- |
| with no bound | -7.4% | +5.2% |
| **at most twice as often as the usual one** | **-6.8%** | **+3.4%** |
| that, for the full rung alone | | +3.8% |
| no more often where the usual share is under 0.3 | -2.7% | +1.0% |

We chose the bold row, since the evening is the main job. The rush is still 0.3 points less late, on a little less cellular, and stalls no more. A plan can't yet tell a site that is swamped for an hour from one that is crowded all evening.

**It also lost where disks are ample.** Three tests of towns whose disks hold 6% of the catalogue failed, where the city's hold 0.75%: one lost 0.185, and must lose under 0.167. Our reading is that airtime is short there, as in a rush, and second copies spread it.
So the rule holds in full up to 1% of the catalogue and not at all from 3%, where placements are as before. Nothing between 0.75% and 6% was measured.

**On the whole city it gains next to nothing.** This is seed 1 at 89c91bf8, one run each. It and the district were run with no bound.

| | loss | late | expected miss | simulated miss | cellular | egress |
| --- | --- | --- | --- | --- | --- | --- |
| without | 0.0834 | 20.94% | 43.0% | 47.49% | 0.0297 | 0.114 |
| by band | 0.0830 | 20.78% | 41.3% | 47.45% | 0.0298 | 0.111 |

The plan expects 1.7 points more hits, and tablets get none of them. Our reading is that the whole city's centre is short of airtime as a rush is, so that second copies there earn their room by spreading it.
That does not pay for the rush's loss, so the rule was taken out again. [Its diff](copies-that-are-taken.by-band.diff) has the final form. Even 2,000 sites overstated it sevenfold.

[What else was tried](evening-room.md) on the same evening.
