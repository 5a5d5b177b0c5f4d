# Earlier figures for release and repair

These were the manual's until the street city was measured. Each names its commit. The scenarios are the reference ones, on Porto's roads, unless they say otherwise.

## Release

Figures are from the simulator, one run each, unless they say otherwise. Its times are virtual, so they don't depend on the machine.

### The reference night

    roadside sim release --json --log release.csv.gz --out after.placement

12,000 access points, 6,000 vehicles and 1,500 new titles, at commit 2cb0c2e. This run wrote no log. The referee accepted that of an earlier build, which took 19,709 s, and agreed with its shares.

| figure | measured | target |
| --- | --- | --- |
| `rollout_s` | 19,743 | 21,600 |
| over the backhaul limit (15,900 s, with packet headers) | **1.24** | 1.2 |
| `fill_bytes`, and the origin's part | 421 TB, 18.4% | 20% |
| `stall_share` | 0 | within 0.05 points of a night without a release |
| `late_share` | 0.47% | |
| `violations` | 0 | 0 |

The last of five links lets the slowest access points off 0.24% of the release's bytes. Viewers leave the busiest of them little of their
backhaul, so the last of those copies is made good only 30,991 s after the release.

The run took 58 minutes of processor time and 7.3 GB on a crowded 32-core x86-64 machine.

### Evenings

These use the reference `release` city with all 60,000 vehicles. We got those by changing the reference generator;
`roadside city DIR --kind release --vehicles 60000` makes a city of the same kind.

**The next evening**, at commit db2d646. Seconds 900 to 1,500 are scored. That is just after every vehicle has begun its first view, so it is harder than the reference `evening`.

| placement | `late_share` | placement miss | `stall_share` |
| --- | --- | --- | --- |
| the one that the release ended in (`--released --from after.placement`) | 5.27% | 33.07% | 2.98% |
| planned from nothing (`--released`) | 5.28% | 33.13% | 3.00% |

**A release begun at peak misses its target**, which is a `stall_share` within 0.05 points of the evening without it. These are the first 15 minutes.

| | commit | `late_share` | `stall_share` | in the 15th minute |
| --- | --- | --- | --- | --- |
| with the release | 22487f9 | 3.3% | 0.35% | 0.9% |
| the same views, with no filling | db2d646 | 3.1% | 0.23% | 0.5% |
| the reference `evening`, with no release | 890fdd8 | | 0.045% | |

Most of the gap is not filling: a fifth of new views are of titles that have no copies yet. Begin large releases at night: `roadside release hold` keeps one back.

### Faults in mid-release

The reference `release` on **1,000** access points, scored for 14,400 s, one run each at 0137e54. None had a violation.

- **Ragged:** two backhauls fall to 1.5 Mbps, two sites lose power for good, and two come back wiped. The first loses power 6,189 s into the release.
- **Power cut:** 6,900 s into the release, 60 access points lose power for good within a minute. The leader's node fails 390 s later, and returns after 10 minutes.

| | `rollout_s` | over the limit | from the origin | `repair_early_s` | `early_short_s` | `repair_full_s` |
| --- | --- | --- | --- | --- | --- | --- |
| no fault | 18,631 | 1.17 | 21.5% | | 59 | |
| ragged | 18,739 | 1.17 | 21.2% | 89 | 89 | 14,733 |
| power cut | 19,070 | 1.12 | 21.6% | 332 | 332 | 13,473 |

The repair times count from the first loss. `early_short_s` is the longest of all the night's shortages of early chunks, after any loss or link.
The bulk waits for the end of the chain. The referee accepted the ragged run's log. The full city has not been run with faults at this commit.

### Slow sites

On **real processes** (four cores, one run each), a town of 24 with 30 titles and disks of 160 chunks takes six new titles, which want 60% of the disks.
A slow site needs 13 s for a chunk, and the others 16 ms.

| slow sites | all six placed after | fewest copies on offer, of the 3,479 before |
| --- | --- | --- |
| 0 | 10 s | 3,133 |
| 2 | 22 s | 3,082 |

The first link drops 3% of the copies. Later the slow sites give up old copies with the others, and take far longer to fill the room.

### Chain or single switch

A Porto district of **1,000** access points with 2,000 titles and disks of 50 GB, at commit 304510e.
These runs paid nothing for packet headers, and show the origin's part about 4 points too low.

| | `rollout_s` | over the limit | `fill_bytes` | from the origin | `late_share` in the night |
| --- | --- | --- | --- | --- | --- |
| chain | 5,824 | 1.20 | 11.3 TB | 16.8% | 0.57% |
| `--single-switch --reserve 0.25` | 5,313 | 1.39 | 8.9 TB | 13.1% | 0.71% |

The single switch ends sooner only because it keeps a quarter of each disk empty, and so has fewer copies to fill.

At drill size, where a disk refills 70 times faster, the waits between links dominate. The 1,000-point `release` takes 462 s in six links, twice its limit.

## Repair

Times are virtual seconds from the simulator, so they don't depend on the machine. They count 5 s for each
repair plan. Each figure is one run at commit 5394896 unless it says otherwise, on the reference `powercut` scenario: 720 of 12,000 access
points, with 141 TB, go within a minute at peak. No run had a violation.

    roadside sim powercut --json --log transfers.csv

The JSON lists each placement, with its bytes and what superseding gave up.

### Times

| figure | measured | target |
| --- | --- | --- |
| loss known within | 7 s | 10 s |
| `repair_first_s` | 144 | 300 |
| `repair_early_s` | 578 | 1,800 |
| `repair_full_s` | 1,287 | see below |
| bytes moved | 8.2 TB, 9% of it from the origin | |
| backhaul limit for those bytes | 505 s | |
| slowest access point's own filling time, at its whole backhaul | 588 s | |

Extra copies stand in for most of what was lost, so only 5.8% of the lost bytes move. The target for `repair_full_s` is
1.25 times the limit, grace period aside. That can be read two ways, since urgent repair runs inside the grace period:

| set aside | time | over the limit |
| --- | --- | --- |
| the grace period, 900 s | 387 s | 0.77 |
| only the 392 s of it in which no placement was under way | 895 s | 1.77: **missed** |

| seconds after the first loss | what happens | bytes |
| --- | --- | --- |
| 0 to 76 | the cut spreads, and is noticed | |
| to 144 | approaches | 0.9 TB |
| to 578 | early copies | 4.7 TB |
| to 976 | the rest of the grace period | |
| to 1,183 | the bulk | 2.6 TB |
| to 1,287 | four more rounds | 0.4 TB |

The referee accepted the log of a run at 17b3151, with the window cut to 3,180 s. No later one has been refereed.

### With faulty sites

In a ragged cut, 2% of the other access points slow down or lose their backhaul. After 20 minutes half of the lost ones
return, a fifth of those with empty disks.

    mkcity -roads ROADS -kind powercut -ragged -aps 3000 -warmup 600 -scored 1800 -out ragged
    roadside sim ragged --json

| access points | `repair_first_s` | `repair_early_s` | `repair_full_s` | grace period waited | backhaul limit | bytes moved |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 | 115 | 551 | 2,267 | 401 s | 1,322 s | 1.4 TB |
| 3,000 | 134 | 483 | 2,103 | 485 s | 1,195 s | 3.9 TB |
| 12,000 | 150 | 596 | 1,518 | 374 s | 613 s | 9.9 TB |

The times leave out the copies that only [exempt](../docs/rollout.md#failures-and-repair) sites could hold. The referee found nothing impossible in
the logs of the first two. The third was run without a log.

### Power returns after 10 minutes

With an `ap_up` 600 s after each `ap_down` (and viewers until then), **3.9%** of the lost bytes move, all of them early
copies. A catalogue of short titles has more of those: in the town of `TestPowerReturns` it is 24%. Taking the disks back is one placement, with no filling.

### Viewers

These three runs are at 2deed4f. All 90 minutes are scored. The run with no cut tells views apart with `--dark-area-of powercut`. The best peer is `--placement random --tablet lookahead`.

| | ours | ours, with no cut | best peer |
| --- | --- | --- | --- |
| `late_share` of views that never enter the dark area | 4.53% | 2.42% | 23.8% |
| `stall_share` of views that cross it | 17.3% | 0.03% | 24.8% |
| `late_share` of all | 9.64% | 2.27% | 28.2% |
| `placement_miss_share` | 37.8% | 33.2% | 43.9% |
| `origin_load` | 0.43 | 0.41 | 0.40 |

- Views outside are to stay within 1 point of a run with no cut. They are 2.1 points later: **missed**. Lateness grows for half an hour,
  and the end of the repair doesn't lower it ([why](repair.md#views-outside-the-dark-area)).
- Views that cross are to stall at most half as much as under the best peer. They stall 0.70 times as much: **missed**.
- The peer's placement has not been run with our tablet here.

### Planning a repair

`go test ./internal/plan -run '^$' -bench Repair -benchtime 1x -scenario powercut`, with no budgets and no
grace period, on an otherwise idle 32-core x86-64 machine. The target is 5 s.

| placement | seconds to plan | bytes, as a share of all placed | most loaded access point, over the mean | largest share | whole placement |
| --- | --- | --- | --- | --- | --- |
| approaches | 1.8 | 0.04% | 1.8 | 3.0 kB | 20 MB |
| early | 2.3 | 0.19% | 1.27 | 3.2 kB | 21 MB |
| bulk | 2.0 | 0.11% | 1.08 | 3.4 kB | 24 MB |

### Fault schedules

At d588fd9, 10,000 schedules had no violation, and all settled. They take about an hour of processor time.

    go test ./internal/faultsim -run Schedules -schedules 10000 -timeout 0

## Nights in chains, at 8409ca8

| release | `rollout_s` | moved | put off | then moved | backlog | the evening's `viewing_loss` | planned from nothing |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 21,304 | 15.3 TB | 13.4 | 8.4 | 7.5 | 0.082 | 0.077 |

The aim is that the backlog does not grow, and that each evening is within 0.015 of a plan from nothing. **That is not met:** ten hours of night have left 11 TB of the second release undone. In this table's run the second night was stopped
after 7 of its 10 hours, with [a fault that is still open](nights.md#steps-of-the-rest-that-bring-nothing), and the third was not run. With seed 2, the second evening has been 0.009 and 0.018 behind in two builds.

## Other figures from before steps

They are from 8409ca8, unless they say otherwise.

### Chain or single switch

    roadside city small --kind release --warmup 120 --scored 25000 --aps 400 --titles 2000 --disk-share 0.0075
    roadside sim small --json
    roadside sim small --json --single-switch --reserve 0.25

This city has one rendition, and disks of 50 GB.

| | `rollout_s` | over the backhaul limit | `fill_bytes` | from the origin | `late_share` in the night |
| --- | --- | --- | --- | --- | --- |
| chain | 5,509 | 1.20 | 3.9 TB | 23% | 0.30% |
| single switch | 4,857 | 1.36 | 3.0 TB | 22% | 0.31% |

The single switch ends sooner only because it keeps a quarter of each disk empty, and so has fewer copies to fill.

### A cut in the whole street city

    roadside city cut --street --kind powercut --warmup 900 --scored 2100
    roadside sim cut --json

720 of 12,000 access points go within a minute at peak. In the nine minutes after, 1 in 100 of the others loses power, its disk or its backhaul. In all 152 TB
are lost. This run is at commit 2005353, and took 3.8 processor hours and 18 GB on an AMD EPYC.

| figure | measured | target |
| --- | --- | --- |
| loss known within | 7 s | 10 s |
| the approaches are active after | 122 s | 300 |
| `repair_early_s` | 586 | 1,800 |
| `repair_full_s` | 2,182 | see below |
| bytes moved | 15.0 TB, 17% of it from the origin | |
| backhaul limit for those bytes | 1,084 s | |

`repair_first_s` is 542, since it counts nothing as done while losses still follow each other within a minute.
Extra copies stand in for most of what was lost, so a tenth of the lost bytes move. The times leave out the copies that only [exempt](../docs/rollout.md#failures-and-repair) sites could hold.

| seconds after the first loss | what happens | bytes asked for |
| --- | --- | --- |
| 0 to 78 | the cut spreads, and is noticed | |
| to 122 | approaches | 0.4 TB |
| to 370 | early copies | 2.4 TB |
| to 586 | early copies of the later losses | 0.1 TB |
| to 978 | the rest of the grace period | |
| to 2,018 | the bulk | 12.2 TB |
| to 2,182 | three more rounds, the last 82 s with no viewers | 1.2 TB |

The target for `repair_full_s` is 1.25 times the limit, grace period aside. That can be read two ways, since urgent repair runs inside the grace period:

| set aside | time | over the limit |
| --- | --- | --- |
| the grace period, 900 s | 1,282 s | 1.18 |
| only the 320 s of it in which no placement was under way | 1,862 s | 1.72: **missed** |

| views in the 35 minutes after the cut | `viewing_loss` | `stall_share` |
| --- | --- | --- |
| that cross the dark area | 0.365 | 0.003% |
| that never enter it | 0.228 | 0.0004% |

### Planning a repair

    roadside city powercut --kind powercut --warmup 60 --scored 60
    go test ./internal/plan -run '^$' -bench Repair -benchtime 1x -scenario "$PWD/powercut"

That is the whole city with one rendition, no budgets and no grace period, on four cores of an AMD EPYC. The target is 5 s.

| placement | seconds to plan | bytes, as a share of all placed | most loaded access point, over the mean | largest share | whole placement |
| --- | --- | --- | --- | --- | --- |
| approaches | 2.7 | 0.03% | 1.40 | 4.0 kB | 17 MB |
| early | 2.3 | 0.13% | 1.13 | 4.1 kB | 18 MB |
| bulk | 2.8 | 0.26% | 1.07 | 4.5 kB | 22 MB |

### The lower bound

`roadside plan DIR --json --bound`, without ladders. These figures and those below are from before e1f7915, which made the planner weigh misses by backhaul
and so raised them by 0.1 to 0.3 points.

| scenario | our plan | no placement can beat | distance |
| --- | --- | --- | --- |
| the reference `evening` | 29.8% | 24.0% | 5.8 points |
| a Porto district of 2,000 access points, with 8,000 titles | 32.4% | 26.5% | 5.9 points |

The bound is for disks filled as far as ours. It lets fractions of copies cover a journey with no overlap, so the best real placement is above it.

### Ranking anew

`go test ./internal/plan -run '^$' -bench 'Release|AnotherDay' -benchtime 1x -scenario DIR`, on Porto districts of 2,000 access points
with 8,000 titles:

| change | bytes moved | links | most loaded access point, over the mean | largest share | miss after | from nothing |
| --- | --- | --- | --- | --- | --- | --- |
| another day's contacts and views | none | 0 | | | 32.7% | 32.3% |
| a release of 1,500 titles | 18.8% | 4 | 1.10 | 6.5 kB | 31.1% | 31.0% |

## The worst evening in small cities

On 1,000 points the approaches were active 168 s after the cut began, and early chunks were repaired after 538 s and 228 GB. On 400 points with seed 2 that took 61 and 521 s.
