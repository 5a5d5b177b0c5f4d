# The planner: lanes, prices, and what a miss costs

Unless a row says otherwise, figures are the expected miss share (unlimited airtime, fresh journeys) on a generated
Porto district of 2,000 access points with the full catalogue and a tuning seed, with 91% of each disk. CPU times are
from a busy shared machine.

## The format came first
Everything else waits on "does this access point hold this chunk?", which the simulator asks 100 million times.
Hashing each chunk to a lane would cost a hash for each of a title's 1,111 chunks. So a title's consecutive chunks take
consecutive lanes, from a hashed start, and the question is one pass over the access point's cut-offs: 1.9 us with cold
caches. It also spreads a title's neighbouring chunks over different access points.

Superseding needs "exactly what was verified", which cut-offs can't say. Raising cut-offs alone would make an access point that
lacks one popular new title give up nearly every lane. So a share also has gaps. A share names its table by digest, which lets an
unreachable access point keep its last share unchanged through any number of new tables.

At two bytes a cut-off, the largest share was 8.8 kB, but 18 kB in mid-chain, when it carries two plans. Storing the step
between cut-offs, and lanes of 3% in place of 2%, brought the first figure to 3 kB.

## Prices
The first controller took a lane's bytes out of the disks, ranked it again and put them back, pass after pass. It looked like
ordinary coordinate descent, and it diverged: the busiest access points' prices rose from level 77 to 118 in three passes.
A disk's load is then a moving average over a whole pass, and the controller acts on it a pass late.

| controller | mean error in disk use, by pass | miss |
| --- | --- | --- |
| lanes out and back in | 0.6%, 3.3%, 9.3% | 37.08% |
| each pass from empty disks, prices carried over (kept) | 3.4%, 0.8%, 0.6% | 33.90% |

Only the last pass needs every lane: with 30% of them in the first two, the miss share is the same (33.90%) for 40 CPU seconds in place of 73.

## What else moved the miss share
| change from 33.90% | miss | kept |
| --- | --- | --- |
| 60 journeys past each access point in each band, not 200 | 34.59% | |
| 600 | 33.60% | 400, for time |
| lanes of 1%, 4% of a disk, not 2% | 33.88%, 34.12% | 3% |
| narrower bands (1.15 times; or at most 120 s) | 33.86% each; nothing at 500 journeys | no |
| batches of 16 lanes, not 64 | 33.88% | no |
| softer prices; stiffer ones | 33.87%; 34.17% | softer |
| 98% of the disk ([reserve.md](reserve.md)), lanes of 3% | 32.58% | yes |
| from there: a discount on thinly sampled gains, against the winner's curse | 32.64%, 32.77% | no |
| from there: a covered journey still worth 2%, not 0.5% | 35.10% | 0.2% |
| from there: a floor of one unseen journey, not an eighth | 32.94% | no |

The rough model found that more journeys gained almost nothing. Here they are the largest gain after disk.

**Swaps after the greedy ranking** (commit 741edb0). Greedy never looks back, so we expected one to two points from taking each holder
out and putting the best rival in. On a 1,000-point district: 35.89% without, 35.81% with one sweep (32 CPU seconds against 12), and
35.81% with three sweeps and twice the rivals (87). Removed. The gap to the lower bound is not of a kind that single swaps close.

## Coverage, or the cost of a miss
A tablet relays what it misses through idle backhaul, so a miss is cheap on quiet roads. We built a planner that weights each journey by
the backhaul that a tablet can expect on it (commit 64fb7af, `PLAN_floor`), and simulated both with the tablet of that hour.

| city | weight of the cheapest miss | late | placement miss | stall |
| --- | --- | --- | --- | --- |
| 2,000 points | 1 (coverage) | 3.05% | 36.52% | 0.00% |
| | 0.2 | 2.89% | 36.90% | 0.00% |
| | 0.2, more journeys counted as cheap | 2.88% | 37.06% | 0.00% |
| 1,000 points, backhaul cut to 15 Mbps | 1 (coverage) | 12.87% | 36.21% | 1.19% |
| | 0.1 | 12.42% | 36.55% | 1.03% |
| | 0.1, more journeys counted as cheap | 12.64% | 36.93% | 1.13% |

It takes 2 to 6% off the late share, far less than we had guessed. The likely reason is that every disk is full either way, and the disks on
a busy road already serve that road. It adds a third of a point or more to the placement miss share. By then the late share had met its target and the
miss share had not, so coverage stayed. One run each, and not at full size.

**At full size, with crowded radios.** The rush ([rush.md](rush.md)) led us back to it. Both rules need each access point's crowd, which the leader's sample of journeys
can't give, since it keeps no clock times. So the leader counts crowds as the contacts come in. *Full* is the whole evening on seed 2, scored from 1,500 to 2,100 s.

| cheapest miss | partial cover from a crowd of | full: late | miss | stall | 2,000 points: late | miss |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | never | 3.51% | 31.2% | 0.80% | 1.95% | 34.6% |
| 1 | 15 | 3.49% | 30.8% | 0.66% | 2.17% | 35.0% |
| 0.2 | 15 | 3.37% | 31.1% | 0.60% | 2.13% | 35.5% |
| 0.2 | never | | | | 1.88% | 34.9% |
| **0.2** | **30** | **3.26%** | 31.3% | 0.64% | **1.87%** | 34.9% |

We had nearly kept the third row on the full city's word. The small city showed that partial cover costs a tenth of the late share where backhaul, not airtime, is short:
a second copy of a popular chunk pushes out the only copy of another. From a crowd of 30, which is more than a radio can carry, it costs nothing there.
The last two rows also value an unseen journey at 0.04 and not 0.125, and take a journey of 3 s and not 30 as half able to relay. On the small city that changed nothing.

## Copies did not fall with position
The first picture showed a hump. With pure coverage, a copy of a late chunk is within reach of many more journeys than a copy of the first,
so only the top 1% of titles had their openings placed widely. That is right for the miss share, and wrong for viewers: an opening
can't be relayed ahead of time. So a journey with no slack now counts three times, and half of that premium is gone at 6 s.

| 1,000 points, 98% of the disk | mean copies of chunk 1 | 6 | 15 | 101 | 601 | miss |
| --- | --- | --- | --- | --- | --- | --- |
| all journeys alike | 14 | 17 | 18 | 16 | 5 | 34.38% |
| twice, halved at 60 s | 30 | 28 | 25 | 16 | 5 | 34.50% |
| three times, halved at 15 s | 47 | 30 | 24 | 16 | 5 | 34.53% |
| the same, with twice the journeys | 48 | 31 | 25 | 16 | 5 | 34.36% |
| three times, halved at 6 s, twice the journeys (kept) | 46 | 25 | 22 | 16 | 5 | 34.29% |

We had settled on 15 s, until a test of returning power failed: early copies had grown to 5.8% of all bytes, and a short cut may move
only 5%. With 6 s they are 4.8%. We did not simulate the premium by itself.

## The lower bound
Prices give a Lagrangian bound only if each chunk's own problem is solved exactly, and that is set cover. So the bound uses feasible solutions of
that problem's linear dual, which are valid however rough they are. At the planner's own prices it gave 22.7%, and after twelve rounds of
improving the prices 27.6%, against our 33.9%. It was still rising. It lets a journey be covered by fractions of copies that
never overlap, so some of the gap belongs to the bound.

## Peers
Replaying the live views with unlimited airtime: `top-titles` 84.7%, `top-chunks` 79.0%, `lru` 45.2%, `sprinkler` 45.1%, `femto` 42.4%, `random` 41.4%,
ours 34.4% with 91% of the disk. Three agree with the rough model (79, 45, 41). Its Sprinkler missed 62%, with densities drawn at random; ours
uses real path covers and lets each disk take as many titles as it can.

## What stands in for missing inputs

| what is missing | what stands in |
| --- | --- |
| contacts at an access point, or in the whole city | quickest routes on the road graph, past every access point within 100 m |
| crowds, with under 30 contacts for each access point | with ladders, 25 tablets everywhere, so that busy roads get a floor |
| roads too | random sequences of access points, 20 s at each |
| views | a fifth of views are resumed, and a view lasts 25 minutes on average |
| a title's forecast, as it is 0 | half the least of the others; their mean if the title has measured views |

Half of the journeys miss a site that is announced as closed. The lowest rung takes up to a quarter of the disks on main corridors.
