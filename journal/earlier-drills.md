# Earlier drills

These ran on the builds that they name, and all but [Ladders](#ladders) before the one tablet policy and relay from neighbours. [Today's](../docs/performance/drills.md).

All figures are from one 32-core x86-64 virtual machine with 125 GB, which was also doing other work.
Each is one run unless the table says otherwise. Radio rates are assumptions. The referee accepted each
log and agreed with its figures unless the text says otherwise; it has no part in the random faults.
The drills under [Links that vary](#links-that-vary), [Ladders](#ladders), [Nothing shared or scaled](#nothing-shared-or-scaled) and [On separate machines](#on-separate-machines) say what they ran on.

## The drill against the simulator

    roadside drill DIR --json --log transfers.csv
    roadside sim DIR --json

The small forms of the reference scenarios are overloaded, which is why their shares are far above the whole city's. These have 1,000 points and 400 titles
of 300 chunks of 12 kB, on five or six 8-core virtual machines (AMD EPYC) with `--machines` and `--drivers 2`. Each pair is the drill's and then the simulator's, from the same build.

| scenario | build | late | placement miss | stall | origin load | `broken_admissions` | `verdict_p99_ms` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| fading `evening`, 180 + 720 s | f60fad3 with 5b242cc | 21.6%, 22.7% | 56.6%, 56.4% | 11.9%, 13.1% | 0.66, 0.66 | 0.11% | 26 |
| ragged `powercut`, 180 + 720 s, `--grace 5m` | the same | 21.1%, 21.2% | 54.9%, 54.7% | 10.7%, 11.1% | 0.62, 0.63 | 0.16% | 91 |
| `release`, 180 + 450 s, with 20 backhauls cut and 20 slowed to a tenth | 3eef413 | 0.56%, 0.58% | 55.2%, 54.3% | 0, 0 | 1.12, 1.10 | 0.18% | 10,600 |

None had a violation or played a wrong chunk. In the power cut, `repair_first_s`, `repair_early_s` and `repair_full_s` were 76, 132 and 735, and 76, 125 and 745 in the simulator.
The release took 602 s and 581 s, and 19% of its bytes came from the origin. Its verdicts are few (3,160), and [count from the request](#links-that-vary).

## Links that vary

Small forms of the reference scenarios, with 100 titles of 200 chunks of 12 kB and `--settle 0s`, on an 8-core virtual machine (AMD EPYC) that ran
up to three at once. The times are warm-up and scored seconds. None had a violation.

| scenario | commit | late: drill, sim | stall: drill, sim | `broken_admissions` | `verdict_p99_ms` |
| --- | --- | --- | --- | --- | --- |
| fading `evening`, 200 points, 180 + 180 s | just before d32b1da | 29.1%, 30.7% | 22.8%, 24.7% | 0.13% | 13 |
| the same, 100 points, 40 + 80 s | the same | 41.0%, 41.4% | 20.4%, 21.9% | 0.21% | 18 |
| the same, 60 points, 20 + 40 s, twice | the same | 53.1% and 50.4%, 48.4% | 13.5% and 12.6%, 13.0% | 0.76%, 1.04% | 26, 33 |
| ragged `powercut`, 200 points, 40 + 160 s, with power back at about 145 s | fe0c652 | 36.7%, 36.0% | 41.5%, 40.3% | 0.27% | 32 |
| `evening`, 50 points, 30 + 150 s, with no origin node from 70 to 120 s | fe0c652 | 49.5%, 49.2% | 25.4%, 26.3% | 4.3% | 20,873 |
| `release`, 200 points, 20 + 160 s, with 20 backhauls cut and 20 slowed to a tenth | fe0c652 | 6.8%, 5.4% | 0, 0 | 0.23% | 6,205 |

The shortest drill is mostly its cold start.

With `--radio-guess` at 0.5, 1 and 2, the 100 points were 42.5%, 42.4% and 41.7% late (5aa254b), and at most 0.42% of admissions were broken.

The referee agreed with the first row and the last three. It refused 208 rows of the drill whose origin went down: it takes the origin to be dark for 2 s after its power has returned,
and refuses the simulator's log in the same way.

`verdict_p99_ms` counts from the request, also for one that was admitted long before its link failed. In the last two rows such requests are over 1% of all that were not served. From the fault itself, tablets knew after:

| fault | requests | seconds |
| --- | --- | --- |
| an access point loses power | 124 | at most 0.85 |
| its backhaul is cut | 48 | at most 4.8 |
| its backhaul slows to 10 or 15% | 3 | 3.7 to 9.3 |
| every origin node loses power | 486 | at most 4.7 |

A drill waits about 1.2 s longer for a silent backhaul than a real access point would, since the bytes that it waits for are a whole small chunk.

## Ladders

The street form of the reference scenarios, with 1,000 points, 5,000 vehicles, and 400 titles of 300 chunks of 12 kB in four renditions. Each ran at 13be214 on eight
8-core virtual machines (AMD EPYC), with `--machines`, `--drivers 3` and `--settle 0s`. Each pair is the drill's and then the simulator's, from the same build.

| scenario | violations | `viewing_loss` | reduced | stall | cellular load | `start_wait_p99_s` | `broken_admissions` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `powercut`, 180 + 720 s | 0 | 0.212, 0.225 | 40.5%, 41.0% | 0.006%, 0.001% | 0.031, 0.032 | 2.7, 2.9 | 0.27%, 0.34% |
| `rush`, only 180 + 150 s | 0 | 0.401, 0.408 | 59.5%, 60.0% | 0.052%, 0.055% | 0.071, 0.085 | 4.1, 4.4 | 0.70%, 0.92% |

They played 948,661 and 321,627 chunks, none wrong. `verdict_p99_ms` was 76 and 423. The short rush is mostly its cold start, and no whole one has been run to its end.
In the power cut, `repair_first_s` and `repair_early_s` were 70 and 116. In both, about 40% of requests were refused at once: a tablet that is outbid asks again each second.

A first try, with the whole rush and the power cut side by side on the same machines (5692cb1), **broke "a prompt no"** and was stopped after nine minutes.
The machines with nodes were 80% busy, with up to 300 threads waiting. Tablets gave up 3% of their requests, in the same seconds and on the same machines in both drills.

A second try at the whole rush (9669976) had only six machines. They were 60 to 96% busy, tablets gave up 10,000 requests in the first 100 s, and it was stopped.
Two towns of 100 points side by side on one such machine went the same way, with 560 and 1,383 violations. Each has none by itself, on four faster cores.

## Nothing shared or scaled

[Unscaled drills](../docs/drill.md#nothing-shared-or-scaled) of 40 `roadside-ap` processes with 3 MB chunks, on a quiet virtual machine with 8 cores (AMD EPYC) and 32 GB.
Catalogue and disks are cut to fit it: 20 titles of about 100 chunks, and 0.2 GB for each access point.

    roadside city town --aps 40 --vehicles 120 --titles 20 --chunks 100 --fading --disk-share 0.033 --warmup 120 --scored 360
    # then set "tablet_gb" to 0.15 in town/city.json
    roadside drill town --unscaled --origins 1 --disks /dev/shm/town --json --log transfers.csv.gz

| scenario | commit | | late | placement miss | stall | origin load | cellular load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| that town: 120 tablets, 10,236 scored chunks | f60fad3 with c4776e2 and 5b242cc | drill | 10.4% | 62.3% | 2.6% | 0.95 | 0.130 |
| | | sim | 11.0% | 58.9% | 2.5% | 0.96 | 0.137 |
| the reference `evening` with fading, cut to 100 tablets of 0.2 GB: 8,669 scored chunks | eec1ac0 with 6b15946 to 3e86ca5 | drill | 7.8% | 73.8% | 1.0% | 1.09 | 0.095 |
| | | sim | 7.0% | 71.9% | 1.1% | 1.07 | 0.091 |

Neither run broke a promise or played a wrong chunk. Tablets found the gateway in 2,448 and 1,645 contacts, 0.11 and 0.15 s after `join_s` at the median,
and within 0.38 s at the 99th percentile. The runs kept 5.4 and 3.4 cores busy. Each needs 14 GB in `--disks`, and up to 20 GB in `--work`.

## What a drill needs

| drill | processors | set-up |
| --- | --- | --- |
| 200 points, 1,000 vehicles | about 3, on an otherwise idle machine | 20 s |
| 1,000 points, 5,000 vehicles | about 15 on average, and the machine nearly to itself | 60 to 100 s, with `--disks` in memory |
| the same with a ladder, on several machines | about 25, with the tunnels between them | 85 s |
| 1,000 points that all fill from each other, 500 vehicles | about 15 | 60 to 100 s |

A drill that is short of processor time breaks "a prompt no": the tablets' own timers run late. It also
feeds itself, since every access point that is given up is dialled again.

## On separate machines

### The release

The reference `release` at 1,000 points and 500 vehicles, for 900 s, at 59548f8. It ran on eight virtual machines (AMD EPYC,
38 cores, about 15 of them busy) with `--machines`, `--drivers 1` and `--settle 3m`, and no added delay or fault.

| | |
| --- | --- |
| violations | **0**, and the referee agrees |
| wrong chunks / played | 0 / 95,762 |
| `rollout_s` | 496, in six links |
| `fill_bytes`, and the origin's part | 2.01 GB, **21.2%**, where the whole city's target is 20% |
| late, placement miss, stall | 0.57%, 50.8%, 0 |
| `start_wait_p99_s`, `verdict_p99_ms` | 2.5, 6,730. Of 156,980 requests, 2,370 were refused, 6 withdrawn and 209 given up |

The last link let ten stragglers off 2.2 MB. One access point had yet to fill 0.6 MB of that when the drill ended.

The requests that were given up most likely met a machine that was briefly short of processor time, as a new placement reached all its access points at once.
That run's records were not kept. This is the same scenario at 200 points on one machine of four cores (286abc0, 540 s), where one run had the last three conditions in turn:

| condition | given up |
| --- | --- |
| none | 0 of 24,432 |
| 16 busy loops for 60 s | 170, of which 159 in the 8 s around a switch. `verdict_p99_ms` was 9,101 |
| 2% of packets lost for 60 s | 0 |
| the disk held to 100 operations a second for 60 s | 0 |

### Delay, loss, a partition and a power loss

The reference `evening` at 1,000 points and 5,000 vehicles, for 900 s, on virtual machines (AMD EPYC) whose
traffic goes through tunnels that use their own cores. Three machines of six cores drove the vehicles.
Each ran `roadside drill --machines`, as [drill.md](../docs/drill.md#on-several-machines) describes.

- Every link between machines had a further 10 ms round trip, and lost 0.2% of its packets each way.
- A machine with an origin node and its share of the access points was cut off for 30 s.
- A title was republished every 2 s from 280 to 320 s. Another such machine then lost power and its unsynced
  writes. It rejoined 25 s later, and its access points' disks were audited before they started.

| | 12 machines, a build from shortly before 15314a7 | 10 machines, 59548f8 |
| --- | --- | --- |
| machines with nodes | five of four cores, four of one | seven of four cores |
| the partition and the power loss, at | 211 and 316 s | 223 and 328 s |
| wrong chunks / played | 0 / 835,553 | 0 / 859,322 |
| damaged copies after the power loss / disks | 0 / 168 | 0 / 143 |
| violations of promises 1, 2, 3 and 5 | 0 | 0 |
| violations of "a prompt no" | **1** | 0 |
| verdicts over 0.35 s, of which 1% are allowed | 1.43% | 0.32% |
| `verdict_p99_ms` | 11,100 | 3,207 |
| late, placement miss, stall | 24.1%, 55.2%, 13.7% | 21.6%, 54.0%, 11.1% |
| placements activated | 8 | 3 |
| the referee | agrees | agrees |

The first run **failed**. Its one-core machines were short of processor time, with load averages of up to 55:
5.7% of their verdicts were slow, and 0.8% of the others'. The second has the same scenario, seed and limits, on
larger machines and later code. In neither had the rollout of the republished titles ended when the drill did.

## Random faults

    roadside city town --aps 75 --titles 80 --chunks 150 --chunk-bytes 12000 --warmup 10 --scored 1790 --history 900
    roadside drill town --faults --grace 30s --settle 30s --json

With `backhaul_mbps` raised tenfold, so that rollouts end between faults. In 30 minutes (bc5bea9):

| | |
| --- | --- |
| faults on access points | 444, and 42 or more of each of the nine kinds |
| faults on origin nodes | 109, and 4 or more of each kind; power loss on all three, 5 times |
| placements activated | 24 |
| wrong chunks / played | 0 / 156,318 |
| **violations** | **0** |
| late, stall | 2.5%, 0.11% |
| `start_wait_p99_s` | 28: no view can start while the origin has no majority |
| `verdict_p99_ms` | 16,482: it counts from the request, also for one that was admitted and lost its access point or backhaul later |
| restarts of origin nodes that had exited | 39, on a full disk. A node now [stays up](../docs/origin.md#a-full-disk); the 30 minutes have not been repeated |

## A leader and 6% of access points fail at peak

    roadside city cut --kind powercut --aps 200 --titles 100 --chunks 200 --chunk-bytes 12000 --warmup 60 --scored 120 --history 1800
    echo 60,origin_down,0, >> cut/live/events.csv
    roadside drill cut --seekers 60 --settle 0s --json

| bc5bea9 | median | slowest 1% |
| --- | --- | --- |
| starts, from 60 to 150 s | 1.7 s | 10.8 s |
| seeks (301) | 1.8 s | 9.0 s |
| verdicts | | 120 ms |

There was no violation. Views that start in a window's last seconds count as never started, so the
starts were judged again with `score_to_s` at 150. The same drill without the failures was not run.

## Behind a kernel queue

    roadside city town --aps 200 --vehicles 300 --titles 32 --chunks 100 --chunk-bytes 600000 --disk-share 0.025 --warmup 20 --scored 100 --history 1800
    roadside drill town --kernel-backhaul 0.5 --origins 1 --settle 0s --json

"Filling" adds eight unwatched `new` titles and a `release` at time 0. With filling, there are three runs at 22487f9, two drills side by side on 32 cores.
Without, the runs are at 10c6b24 and 571a419, on 7 cores that they nearly filled. The referee accepted the logs of 22487f9 and 571a419.
The simulator (b9dbef2) knows its links, and has no packet headers, which take 4.4%.

| backhaul | filling | late | simulator | verdict p99, ms | violations | filled, MB |
| --- | --- | --- | --- | --- | --- | --- |
| as configured | no | 12.5%, 12.2% | 9.6% | 118, 178 | 0, 0 | |
| as configured | yes | 14.4%, 13.6%, 13.8% | 10.4% | **4,305**, 99, 20 | 0, 0, 0 | 367, 367, 385 |
| half of that | no | 30.5% | 28.5% | 79 | 0 | |
| half of that | yes | 34.3%, 33.6%, 34.4% | 29.9% | **5,214**, 54, 20 | **48**, 0, 0 | 202, 244, 252 |

No player stalled. Filling still moves 1.5 to 4 points of chunks to cellular. A release leaves these disks only two chunks of spare room, so staged chunks are evicted.

In the first run with filling, the host held the machine's processors back for 1,066 s in all, and tablets gave up 213 requests. In the others it was 449 and 112 s.
That run's violations were not sorted by promise, but no chunk was wrong.

## Verdicts under random faults

The town of [random faults](#random-faults), with `--scored 230 --settle 0s`: 55 faults on access points, and
14 on origin nodes, with one power loss on all (b9dbef2). There was no violation, and 43,588 requests were served.
**`verdict_p99_ms` is 15,106**, since it counts from the request even if the fault came long after.

| a request that was not served | how many | the tablet knew | median | most |
| --- | --- | --- | --- | --- |
| refused at once | 958 | after its request | 11 ms (p99 18 ms) | 56 ms |
| never answered | 2 | after its request | 0.9 s | 0.9 s |
| admitted, and then its access point failed | 84 | after the fault | 0.79 s | 1.07 s |
| admitted, and then all origin nodes failed | 26 | after the fault | 3.4 s | 13 s |
| admitted within 3.5 s after they had failed | 48 | after its request | 3.0 s | 4.9 s |
| withdrawn as `not-held`: a flipped bit, or a switch | 23 | after its request | 2.1 s | 16 s |
| withdrawn for a slow or failed link | 11 | after its request | | 7.4 s |

## nginx against the `lru` peer

    roadside drill DIR --nginx --tablet lookahead --json
    roadside sim DIR --placement lru --tablet lookahead

| `evening`, 200 points (bcbcfc4) | late | cache miss | stall | origin load |
| --- | --- | --- | --- | --- |
| nginx 1.22 | 70.8% | 81.7% | 30.9% | 0.72 |
| the simulator's `lru` | 67.8% | 81.6% | 26.2% | 0.71 |

## Against v0.1.0

The reference `evening` on seed 7, with 300 points, 120 titles of 200 chunks of 12 kB, 50 s of warm-up and 70 s scored. Three runs each, in turn,
on an otherwise idle 32-core machine. None had a violation, and the figures are the referee's.

    roadside drill DIR --settle 0s --json --log transfers.csv

| | v0.1.0 | b9dbef2 |
| --- | --- | --- |
| late | 45.9%, 46.6%, 46.6% | 46.8%, 46.7%, 47.0% |
| placement miss | 80.5%, 80.4%, 80.4% | 79.8%, 79.6%, 79.6% |
| origin load | 0.66, 0.65, 0.65 | 0.66, 0.65, 0.65 |
| processor seconds | 1,141, 1,067, 1,073 | 806, 835, 799 |

The late share is no better, and perhaps 0.3 points worse. A drill this short is mostly its cold start, with every link and cellular full.
It needs a quarter less processor time. Starts were not compared here; on 100 points, bc5bea9's median start was 0.94 s against 0.71 s.
The simulated whole `evening` was 3.08% late at v0.1.0 ([today](../docs/performance/city.md)).

## The nginx peer is gone
`roadside drill --nginx` existed to check the simulator's `lru` peer against a real cache, and had done so. It needed its own vehicles and its own origin, 640 lines that had to follow every change to a tablet's choices.
Commit be947ec is the last that has it. The benchmarks still compare with nginx.

## The first worst evenings, and a rush of 300 points

| access points; vehicles | machines of 8 cores | violations | `viewing_loss` | late | stall | `broken_admissions` |
| --- | --- | --- | --- | --- | --- | --- |
| 3,000; 15,000 | 26 | 0 | 0.628, 0.611 | 73.3%, 73.4% | 1.2%, 0.9% | 1.4%, 0.4% |
| **12,000; 60,000** | 104 | **7,788** | 0.712, 0.695 | 72.4%, 72.2% | 3.8%, 3.5% | **2.9%**, 0.4% |

No chunk was wrong. All the violations were of "a prompt no", among 49 million checks. Of the silences that were too long, 99% were on 3 of the 26 machines with vehicles, during the warm-up.
The machines with access points were over half busy. The aims of no violation and 0.3% of broken admissions are missed.
The referee refused 5 rows of the larger log. Of the smaller it refused 10 pulls, and the offers from after the run.
[The journal](worst-evening.md) has the causes that are known.

| at 12,000 | processes | cores in all | the busiest | most memory |
| --- | --- | --- | --- | --- |
| access points | 12,000 | 188 | 0.12 | 175 MB |
| vehicles | 26 | 43 | 2.6 | 4.3 GB |
| origin nodes that vote | 5 | 6.4 | 1.7 | 4.0 GB |
| [those that only serve](../docs/serving-nodes.md) | 13 | 14 | 1.3 | 1.6 GB |

| the slowest 1% of starts at 12,000, in the minute of | the release, and every view's start | the rush alone | the cut | the leader's death |
| --- | --- | --- | --- | --- |
| seconds | 10.4, 5.1 | 5.2, 8.7 | 11.4, 15.3 | 31.8, 36.5 |

They had reached 25.8 s in the minute before the leader died.

### The street rush

The small form of the reference scenario with 300 points, 1,500 vehicles, and 400 titles of 300 chunks of 12 kB, for 180 + 720 s. It ran at 9669976 on four machines
of 8 cores, each under half busy, with `--machines` and `--drivers 1`.

| violations | `viewing_loss` | late | stall | cellular load | `start_wait_p99_s` | `broken_admissions` | `verdict_p99_ms` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 0.328, 0.329 | 48.1%, 48.4% | 0.003%, 0.00% | 0.038, 0.043 | 2.4, 2.5 | 0.21%, 0.15% | 40, 10 |

It played 283,627 chunks, none wrong, and no request was given up.
