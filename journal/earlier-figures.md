# The city against its peers, before the simulator paid for everything

These are the figures of the release at 286abc0: an ideal radio, no packet headers, free control bytes, and no `greedy` peer.
They are kept for the ranking of the weaker peers, and for the cities away from home.

## Evening peak

    roadside compare evening

Ours and the best peer are at commit 890fdd8. An independent referee checked our transfer log against the contacts, link rates and disks, and worked out the
same figures. The `top-` and `player` rows are at 0451a10. The other peers are at ea94ab0, before the scheduler kept room for openings, which makes a peer slightly later.

| placement | tablet | late | placement miss | stall | origin load | start, p99 | stall of the worst 1% of views | stall in the worst district |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **scatter** | **full** | **2.43%** | 32.99% | 0.044% | 0.428 | 2.7 s | 13 s | 0.5% |
| random | full | 8.52% | 40.4% | 4.9% | 0.522 | 29 s | 599 s | 26% |
| lru | full | 8.94% | 38.9% | 5.9% | 0.518 | 31 s | 624 s | 30% |
| sprinkler | full | 17.5% | 51.7% | 12.8% | 0.572 | 38 s | 924 s | 47% |
| femto | full | 51.2% | 83.4% | 29.5% | 0.638 | 47 s | 1,182 s | 52% |
| random (**best peer**) | lookahead | 23.8% | 41.2% | 6.7% | 0.415 | 12 s | 558 s | 22% |
| lru | lookahead | 26.6% | 44.5% | 8.2% | 0.442 | 28 s | 586 s | 25% |
| sprinkler | lookahead | 36.1% | 52.2% | 12.5% | 0.460 | 33 s | 770 s | 35% |
| top-chunks | lookahead | 68.5% | 78.5% | 30.9% | 0.558 | 19 s | 1,144 s | 54% |
| femto | lookahead | 73.3% | 85.6% | 25.3% | 0.559 | 45 s | 997 s | 46% |
| top-titles | lookahead | 74.4% | 83.7% | 34.9% | 0.580 | 20 s | 1,191 s | 59% |
| random | player | 82.6% | 94.0% | 35.0% | 0.580 | 20 s | 1,099 s | 59% |

Our late share is 0.10 of the best peer's, and 0.29 of the best peer placement's with our tablet. `femto` counts a journey as covered by
one whole copy, as its authors' static model does, and one contact can't carry a title. With unlimited airtime it misses about as much as `random`.
The other pairs were not run at this size. On the 1,000-point city below, with our tablet, `top-chunks` is 50% late and `top-titles` 60%.

| our late chunks by cause | points |
| --- | --- |
| no copy within reach, and no backhaul | 1.78 |
| a view's first three chunks | 0.32 |
| no coverage | 0.16 |
| no airtime | 0.12 |
| never played | 0.04 |
| wrong route guess | 0.02 |

| our late share by | |
| --- | --- |
| route | known 2.32%, unknown 2.55% |
| start | from the beginning 2.05%, resumed 4.50% |
| popularity | top 1% of titles 0.57%, to 5% 0.94%, to 20% 2.28%, to 50% 4.36%, the rest 5.88% |
| minute | 2.20% to 2.82% |

## Rush

    roadside compare rush --placements random,lru,everything
    roadside floor rush

9,000 vehicles share one corridor. All rows are at commit 890fdd8, but for `lru` at ea94ab0.

| placement | tablet | late | placement miss | stall | origin load | stall of the worst 1% of views |
| --- | --- | --- | --- | --- | --- | --- |
| **scatter** | **full** | **13.2%** | 40.5% | 8.8% | 0.413 | 1,155 s |
| random | full | 18.3% | 46.5% | 11.9% | 0.502 | 1,219 s |
| random (**best peer**) | lookahead | 30.1% | 46.6% | 13.3% | 0.396 | 1,228 s |
| lru | lookahead | 32.8% | 49.7% | 13.8% | 0.421 | 1,187 s |
| unlimited disks | full | 12.4% | 12.4% | 6.7% | 0.019 | 940 s |

Our late share is 0.44 of the best peer's. Our stall share is 0.66 of its, which **misses** the aim of a half. So would unlimited disks, just,
since the corridor's radios and cellular are full ([why](rush.md)). Of the 13.2 points, 7.7 were
never played because the view ended in a stall, 2.9 had no airtime, 2.1 had no copy and no backhaul, and 0.4 were at a view's start.

The floor that the radios set is 2.47% late, so we are 10.8 points above it. It lets a
tablet load a whole view before the corridor, from unlimited disks, knowing its route and when its passenger will leave.

## Away from home

    roadside city DIR --aps 1000 --titles 8000 --seed 11 --warmup 1200 --scored 900 CHANGE
    roadside compare DIR --placements random,lru,femto --tablets lookahead

At commit 0451a10. Each cell is ours, then the best peer's, which is `random` but for São Paulo's `lru`. The peers were not run with our tablet here.

| change | late | ratio | placement miss | stall | origin load |
| --- | --- | --- | --- | --- | --- |
| none | 4.9%, 32.4% | 0.15 | 39%, 46% | 0%, 6.0% | 0.55, 0.48 |
| `--forecast-error 1.5` | 6.2%, 35.2% | 0.18 | 42%, 49% | 0%, 7.1% | 0.57, 0.49 |
| `--popularity-shift 0.3` | 6.2%, 34.9% | 0.18 | 42%, 49% | 0%, 7.8% | 0.56, 0.48 |
| `--resume 0` | 2.7%, 28.3% | 0.09 | 35%, 43% | 0%, 4.5% | 0.51, 0.44 |
| `--resume 0.5` | 8.7%, 37.3% | 0.23 | 45%, 51% | 0.03%, 9.2% | 0.59, 0.51 |
| `--traffic-shift 0.5` | 4.1%, 30.9% | 0.13 | 40%, 46% | 0%, 3.7% | 0.56, 0.49 |
| `--known-routes 0` | 6.9%, 32.4% | 0.21 | 40%, 46% | 0%, 6.0% | 0.54, 0.48 |
| `--gaps 0.25` | 24.4%, 45.7% | **0.53** | 49%, 55% | 12.4%, 21.3% | 0.51, 0.43 |
| `--cellular-mbps 0` | 16.0%, 37.0% | 0.43 | 40%, 47% | 9.0%, 23.2% | 0.48, 0.37 |
| `--radio-link-mbps 30 --radio-ap-mbps 75 --join 3` | 17.6%, 42.8% | 0.41 | 54%, 55% | 3.5%, 10.7% | 0.63, 0.51 |
| `--kind rush --unseen-jam` | 11.2%, 35.3% | 0.32 | 43%, 48% | 2.6%, 13.4% | 0.55, 0.46 |
| Porto Alegre | 0.6%, 14.3% | 0.04 | 20%, 28% | 0%, 2.2% | 0.29, 0.31 |
| São Paulo | 12.9%, 30.5% | 0.42 | 31%, 36% | 9.0%, 13.7% | 0.28, 0.25 |

The two real cities are [imported](../docs/import.md) from their maps and bus timetables, with made-up cars and viewing: `--sites 4500 --vehicles 20000`
and `--sites 3500 --vehicles 15000`. They ran against `random` and `lru`. In all rows but one, we pull 13 to 31% more from the origin than the peer.

## The simulator's speed

On an otherwise idle 32-core x86-64 machine (AMD EPYC), one run each, reading and planning included.

| `roadside sim` on | commit | seconds | CPU seconds | peak memory |
| --- | --- | --- | --- | --- |
| `evening`, one hour | 0451a10 | 100 | 2,205 | 6.6 GB |
| the same, which came out 3.08% late | v0.1.0 | 119 | 2,829 | 7.7 GB |
| `roadside city --aps 12000 --warmup 100 --scored 100` | 0451a10 | 23, of which 14 to plan | 353 | 4.2 GB |
| the same with `--aps 48000`, and 4.9 times the contacts | 0451a10 | 126, of which 75 to plan | 1,897 | 19.9 GB |

The last two are cold starts, and show time only. Service at 48,000 access points is not shown to hold: that run was twice as late as the smaller
one, probably because the generated city keeps the origin at 300 Gbps.

## Before the jams and late chunks were mended

Whole city, seed 1, at 8583680 or shortly before.

### With a ladder

| scenario | viewing loss | reduced | stall | worst 1% of views | start, p99 | cellular load | late | origin load | egress |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| street evening | **0.090** | 20.5% | 0.002% | 2 s | 3.0 s | 0.030 | 21.7% | 0.433 | 0.094 |
| with `random`, `greedy` | 0.229 | 32.6% | 0.016% | 9 s | 3.0 s | 0.030 | 32.6% | 0.454 | 0.457 |
| with `--cellular-budget 0.01` | 0.114 | 23.4% | 0.001% | 1 s | 2.8 s | 0.010 | 23.5% | 0.414 | |
| with `--cellular-budget 0.1` | 0.083 | 17.5% | 0.003% | 2 s | 3.4 s | 0.054 | 20.9% | 0.457 | |
| with rides of 300 s | 0.153 | 31.1% | 0.003% | 1 s | 2.9 s | 0.030 | 31.5% | 0.511 | |
| with no cellular in a tenth of the city | 0.107 | 20.5% | 0.29% | 181 s | 6.9 s | 0.030 | 22.4% | 0.433 | |
| street rush | 0.192 | 28.8% | 0.073% | 32 s | 3.9 s | 0.030 | 29.6% | 0.417 | |
| a jam where the history shows none | 0.309 | 37.8% | 1.45% | 499 s | 3.8 s | 0.030 | 38.9% | 0.374 | |
| plain evening | 0.010 | 2.1% | 0% | 0 s | 1.8 s | 0.030 | 4.9% | 0.452 | |

The placement miss of the street evening is 49.3%, and the peer's 53.7%. An origin of 40 Gbps changes the loss by under 0.0001.
Only the first row, the short rides and the rush include [spare copies by demand](following-demand.md), which move the loss by up to 0.004.

### One rendition

| scenario | late | placement miss | stall | start, p99 | cellular load | origin load | egress |
| --- | --- | --- | --- | --- | --- | --- | --- |
| plain evening | **3.41%** | 34.8% | 0.85% | 5.9 s | 0.037 | 0.462 | 0.083 |
| with `random`, `greedy` | 12.51% | 43.2% | 5.86% | 10.1 s | 0.060 | 0.540 | 0.542 |
| plain rush | 14.74% | | 9.41% | 15.6 s | 0.044 | 0.446 | |
| fading evening | 9.15% | | 5.19% | 12.5 s | 0.057 | 0.507 | |

On fading links the radios' floor is 0.11% (`roadside floor`): what is short is the centre's backhaul and disks.

### With a ladder, at 1d9dda6

| scenario | placement, tablet | viewing loss | reduced | stall | worst 1% of views | start, p99 | cellular load | late | placement miss | origin load |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| street evening | **ours** | **0.121** | 22.6% | 0.004% | 3 s | 2.9 s | 0.019 | 23.4% | 47.5% | 0.408 |
| | `random`, `greedy` | 0.263 | 26.3% | 0.44% | | 4.1 s | 0.023 | 27.8% | 53.1% | 0.442 |
| | `lru`, `greedy` | 0.267 | 25.4% | 0.69% | 99 s | 4.8 s | 0.032 | 27.4% | 51.8% | 0.447 |
| | `random`, ours | 0.189 | 28.2% | 0.094% | 27 s | 4.4 s | 0.033 | 29.4% | 52.3% | 0.433 |

### The simulator's speed

The whole fading evening, an hour with reading and planning, takes 184 s and 4,130 processor seconds on a 32-core x86-64 machine (AMD EPYC; one run, 3eef413).
[Larger cities, and more vehicles](four-times.md#the-runs-in-full), have a page of their own.

## Other evenings, budgets and cities

The manual had these at be947ec. "This release" and "today" mean that commit.

The best peer is `random` with the `greedy` tablet. An independent referee worked out the same figures from our logs of the plain and street evenings, the street rush and the short rides,
and found nothing that the contacts, link rates and disks rule out. The street evening is of this release. The rush, and the plain evening with one rendition, lack its last rules for starts and its deeper plans. Their peers have today's charges, but not the quicker start. The other rows are from earlier builds, whose rules move the loss by up to 0.007. The referee last checked the street evening's log without those rules.
*Egress* is `origin_egress_load`, what the origin itself sends. The rest of the origin load is relayed [between access points](../docs/neighbours.md).

### With a ladder

| scenario | viewing loss | reduced | stall | worst 1% of views | start, p99 | cellular load | late | origin load | egress |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| street evening | **0.083** | 19.9% | 0.002% | 1 s | 2.6 s | 0.030 | 20.9% | 0.432 | 0.099 |
| with `random`, `greedy` | 0.223 | 30.0% | 0.009% | 6 s | 2.9 s | 0.030 | 30.2% | 0.457 | 0.460 |
| with rides of 300 s | 0.158 | 30.8% | 0.003% | 1 s | 2.9 s | 0.029 | 31.3% | 0.507 | 0.102 |
| with no cellular in a tenth of the city | 0.094 | 20.6% | 0.023% | 14 s | 6.5 s | 0.030 | 21.8% | 0.429 | 0.093 |
| street rush | 0.182 | 29.2% | 0.003% | 2 s | 2.7 s | 0.030 | 29.9% | 0.422 | 0.093 |
| a jam where the history shows none | 0.297 | 37.3% | 1.03% | 352 s | 9.9 s | 0.030 | 38.2% | 0.368 | 0.081 |
| with a release begun as the window opens | 0.140 | 29.5% | 0.002% | 2 s | 3.1 s | 0.030 | 30.0% | 0.428 | 0.205 |
| plain evening | 0.010 | 2.1% | 0% | 0 s | 1.8 s | 0.030 | 5.0% | 0.450 | 0.076 |

The placement miss of the street evening is 47%, and the peer's 53%. Where there is no cellular in a tenth of the city, the lowest rung alone stalls 0.027%.
The unseen jam is `roadside city --kind rush --street --unseen-jam`. Its worst sites have 150 to 570 tablets each. Its row is without [triage](../docs/delivery.md#the-floor) and the main corridors' floor. With them, and `--warmup 600 --scored 1400`, it stalls 0.79%, and its worst 1% of views 231 s.

| `--cellular-budget` on the street evening | 0.01 | 0.03 | 0.1 |
| --- | --- | --- | --- |
| our loss, and cellular load | 0.112, 0.010 | as above | 0.084, 0.061 |
| the peer's | 0.292, 0.011 | as above | 0.196, 0.057 |

Neither spends all of a budget of 0.1.

### One rendition

| plain evening | late | placement miss | stall | start, p99 | cellular load | origin load | egress |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ours | **3.00%** | 34.8% | 0.16% | 4.3 s | 0.037 | 0.483 | 0.085 |
| `random`, `greedy` | 12.26% | 43.1% | 5.73% | 9.9 s | 0.058 | 0.536 | 0.538 |

Of our 3.00 points, 2.46 have no copy within reach and no free backhaul. What is short is the centre's backhaul and disks.

### Unlike cities

`bench/cities.sh` writes twelve cities of 400 access points, each as crowded as the real centre. Those from *ample* on were kept out of fitting. Each cell is the viewing loss, and the cellular load.

| city | default budget | a larger one | the best rung pinned |
| --- | --- | --- | --- |
| street | 0.176, 0.031 | | 0.33 or more |
| jam | 0.508, 0.044 | 0.414, 0.089 | **0.422**, 0.084 |
| unseen jam | 0.441, 0.051 | 0.380, 0.091 | 0.543, 0.041 |
| short rides | 0.098, 0.028 | | 0.121, 0.144 |
| standing vehicles | 0.241, 0.031 | 0.192, 0.068 | 0.33 or more |
| no history | 0.309, 0.048 | | 0.336, 0.050 |
| thin cellular | 0.155, 0.027 | | 0.33 or more |
| ample cellular | 0.032, 0.021 | 0.017, 0.068 | **0.002**, 0.102 |
| slow joins | 0.067, 0.023 | 0.016, 0.112 | **0.021**, 0.147 |
| other rungs | 0.265, 0.032 | 0.206, 0.057 | 0.27 or more |
| power cut | 0.215, 0.048 | 0.165, 0.075 | 0.33 or more |

None of these stalls over 0.01%. A pinned rung is not held to the budget, and wins only by spending two to six times as much on cellular. The twelfth city has one rendition, and is 5.0% late.

## The fourth release against the third

The last column is from 04da27c's own simulator, which [charges a little less](simulator-charges.md). The scenarios are those of [the city's figures](../docs/performance/city.md).

| scenario | 6d35d4f: loss, stall | 04da27c: loss, stall |
| --- | --- | --- |
| street evening | 0.084, 0.002% | 0.091, 0.002% |
| with `random`, `greedy` | 0.219, 0.010% | 0.230, 0.010% |
| with short rides, poor forecasts and a fuller centre | 0.196, 0.002% | 0.196, 0.003% |
| street rush | 0.177, 0.004% | 0.188, 0.020% |
| a jam where the history shows none | 0.324, 0.61% | stall 1.21% |

| plain evening | 6d35d4f: late, stall | 04da27c: late, stall |
| --- | --- | --- |
| ours | 2.92%, 0.11% | 3.18%, 0.48% |
| `random`, `greedy` | 11.3%, 5.3% | 12.4%, 5.8% |

The origin, by [its benchmark](../docs/performance/origin.md):

| `TITLES=500 NIGHTLY=400`, three runs on 32 idle cores | the fourth | 04da27c, with `ROADSIDE=`; one run was stopped at 300 s |
| --- | --- | --- |
| `ready_s`; `resident_gb` | 0.9 to 1.7; 0.65 to 0.66 | 4.6, 5.2; 1.9, 2.0 |
| `failed_in_night` | 0 | 676, 694 |
| a start's p99, night over day | 1.6 to 1.8 | 213, 331 |
