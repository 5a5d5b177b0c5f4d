# Four times the city

[The figures](../docs/performance/scale.md) are in the docs. These are the trials behind them: seed 1 and 400 s after 1,200, unless stated.

## The generated city was not the same kind
At 48,000 access points it had 5.4 times the contacts of 12,000, not 4. Trips ran between 1,500 places at any size, and 6,000 vehicles were surveyed for sites. So most
streets went unused, and the sites crowded onto the rest. Both numbers now grow with the city.

| street city | mean contact | crowd that a vehicle meets: median, 90th percentile |
| --- | --- | --- |
| 12,000 | 15.4 s | 20, 80 |
| 48,000, before | 11.5 s | 12, 89 |
| 48,000, now | 15.1 s | 14, 74 |

The earlier large city was not simulated.

## A pass that said little
The large plain city was 6.3% late, and the small one 10.6%. A city has one downtown, of a size that does not grow, so the large one is easier. That would hide a loss of four points.
So we also ran four copies of the small city as one. Their titles are dealt anew, or every rare chunk would be wanted four times in the same second.

| plain, bc6c301 | late | viewing loss | placement miss | egress |
| --- | --- | --- | --- | --- |
| one copy | 10.76% | 0.1865 | 34.98% | 0.120 |
| four copies, 4 relay copies | 11.43% | 0.1875 | 34.97% | 0.155 |
| **four copies, 16 relay copies** | 11.08% | 0.1908 | 35.17% | 0.108 |

We had expected lost guides, or a planner whose sample thins out. The placement miss is the same, so it is not the planner. But a rare chunk had four quiet holders in a city of any size, and four times
the viewers. The rest went to the origin, at about 210 of its 300 Gbps over the run. Relay copies now grow with the fleet, within the same 5% of the disks. That costs 0.003 of viewing loss,
which we took for a third less egress. The last 0.3 points were not looked into, and the street city was not copied.

## The simulator's speed
A whole street city, seed 2, for 400 s from a stored placement, on 8 cores. One run each, with the same output.

| | seconds | processor seconds |
| --- | --- | --- |
| before | 152 | 1,107 |
| a hot track's picks are drawn only where one could be worthwhile | 141 | 1,014 |
| and the kernel gives huge pages unasked | 120 | 877 |

It keeps 7.3 of the 8 cores busy, and the collector takes 3%. We had guessed that the tablets' planning was most of the time. It is 25%, the access points' scheduler 21%, and guides 12%, and no function
has over 6% by itself. So no small change is left that gains much. Huge pages stay a setting of the machine, for [the reason given before](simulator.md#what-we-tried-for-speed).

The copies along each view's routes are a third of the memory. Those of chunks already played are no longer kept, which we did not measure by itself. The large street city ran for 45 minutes in 32 GB, and then
failed in the audit of the disks, which makes 0.3 GB of garbage for each. The tablets are now let go first. That run was not repeated.

## The peer had been weakened
With one rendition, `random` with `greedy` was 17.23% late on the plain evening, and 16.35% at 1d9dda6. Nine changes to the shared constants had not brought that back. The cause was in its own file:
its bids still stopped at 1, and fell to 0.03 at 30 s, when the prices had been given a new scale. The shared rescue outbid them all, and staging read them as the lowest level.

| late | 400 points | 1,000 points | plain evening, whole hour | its stall, and start's p99 |
| --- | --- | --- | --- | --- |
| 1d9dda6 | 29.32% | 13.41% | 16.35% | 5.58%, 12.6 s |
| a bid of 1, halved at 1 s | 30.01% | 13.54% | 17.23% | 5.53%, 10.0 s |
| and the old last call, race, rescue bid, staging size or overtaking, one at a time | 29.94 to 30.01% | | | |
| or staging that counts on the top level's supply | 29.49% | | | |
| a bid of 100 | 29.19% | 12.82% | | |
| 30, halved at 10 s | 28.73% | 12.68% | 16.45% | 5.34%, 9.9 s |
| 200, halved at 10 s | | | 16.49% | 5.15%, 22.1 s |
| 30, and 0.8 of it for a chunk that is late already | | | 15.91% | 5.33%, 9.9 s |
| **30, and a fifth of it** | | | 12.51% | 5.86%, 10.1 s |

The small cities are of seed 2. The last row is a rule of our own tablet. Peers are ranked by late share, so the peer has it too, and is now well ahead of 1d9dda6's.
The new scale also helps with a ladder: on the street evening with 47,000 vehicles, the peer's loss went from 0.153 to 0.141.

## The runs in full

All is [simulated](../docs/simulation.md), on seed 1, and scored for 400 s after 1,200 s of warm-up. Each figure is one run of

    roadside sim DIR --json --stop-with-viewers

### Four times the city

48,000 access points and 240,000 vehicles have the same 8,000 titles and the same origin as 12,000 and 60,000: 300 Gbps, and 17,000 guides a second.
**Service holds:** it is to be within 1 point of late share and 0.01 of viewing loss.

    roadside city DIR --aps 48000 --warmup 1200 --scored 400    # and --street

| city | access points | late | viewing loss | stall | cellular load | egress | commit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| plain | 12,000 | 10.65% | 0.184 | 4.59% | 0.070 | 0.122 | 140ed65 |
| | 48,000 | 6.32% | 0.092 | 2.29% | 0.073 | 0.148 | 140ed65 |
| street | 12,000 | 36.14% | 0.192 | 0.0003% | 0.029 | 0.095 | cde8979 |
| | 48,000 | 32.98% | 0.176 | 0.0004% | 0.027 | 0.093 | cde8979 |

The larger city does better because its one crowded centre is a smaller part of it. Four copies of the smaller one, which share an origin and a plan, leave only the size to differ.
In each copy the titles are dealt anew among views of equal length.

| plain city | late | viewing loss | stall | cellular load | egress | commit |
| --- | --- | --- | --- | --- | --- | --- |
| one copy | 10.76% | 0.186 | 4.66% | 0.070 | 0.120 | bc6c301 |
| four copies | 11.08% | 0.191 | 4.76% | 0.072 | 0.108 | bc6c301, with relay copies for its size |

An independent referee worked out the same figures from the logs of the first table's first three rows, and found nothing impossible at 12,000. The limits:

- At 48,000, that simulator was refereed only for the plain city's first four minutes, in which the uplinks are busiest. Nothing was impossible.
- The large street city's figures are the referee's alone. The run outgrew 32 GB after its last second, in writing what the disks held, so that part of its log could not be checked.
- The first table's large cities had the relay copies of a small one. The second table's logs were not checked.

### How many vehicles the city carries

The reference street evening, on 12,000 access points, with another number of vehicles in both its history and its run. The cellular budget is the default, 0.03. The commit is 54e891d, and bc6c301 for 35,000.

| | vehicles | viewing loss | cellular load |
| --- | --- | --- | --- |
| ours | 75,000 | 0.137 | 0.027 |
| | 90,000 | 0.194 | 0.028 |
| `--placement random --tablet greedy` | 35,000 | 0.081 | 0.026 |
| | 47,000 | 0.141 | 0.030 |
| | 60,000 | 0.236 | 0.031 |

By interpolation, at a loss of 0.15 the city carries **78,000 vehicles, and 48,000 with the best peer.** That is 1.6 times as many, and the aim was twice.

### What a run takes

On virtual machines of 8 cores (AMD EPYC) and 32 GB, with planning and a gzipped log. Machines differ by a third.

| city | minutes | processor seconds | memory in use | log |
| --- | --- | --- | --- | --- |
| plain, 12,000 | 7 | 2,800 | 4.6 GB | 1.1 GB |
| street, 12,000 | 11 | 4,100 | 6.3 GB | 1.3 GB |
| plain, 48,000 | 28 | 12,500 | 18 GB | 4.5 GB |
| street, 48,000 | 45 | 19,600 | 21 GB | 5.3 GB |

Garbage takes up to as much memory again, where there is room. These machines had `always` in `/sys/kernel/mm/transparent_hugepage/enabled`, which saves 15% of the time.
[The journal](four-times.md) says where the rest goes.
