# A change of titles moves only levels

## The problem
Every change of the catalogue ranked all lanes anew, two to six times over, to find how much inertia or discount it needed. Withdrawing one title cost minutes.
But a lane is a random sample of its band, whatever the titles are, so its ranking follows only the roads and the disks.

## The design
Under fixed cut-offs, a chunk's level says how many copies it has. A level rises to the chunk's value less a price of backhaul, and falls to its value less a price of disk. Each price is found by bisection
over the table's spans, with the mean lane of each band standing for all. The first spends the budget, and the second fills the disks. A smaller budget thus takes the most valuable bytes, and the next step the next.
Last, each site's cut-offs move by sixteenths of a level until its own disk fits.

A small change moves no price. It also skips the chain, whose cost is that of the whole placement, and which would drop every stand-in.

## Against ranking anew
The planner alone, with each link taken as filled, on a street release of 400 points with seed 2, and 2.1 MB/s of idle backhaul. The miss is 66.1% before, and 43.22% from nothing.

| | ranked anew: GB a site | miss | levels only: GB a site | miss |
| --- | --- | --- | --- | --- |
| no deadline | 77.2 | 43.54% | 75.8 | 43.27% |
| six hours | 37.0 | 45.36% | 38.5 | 45.18% |
| then one hour of the rest | 6.7 | 44.72% | 6.3 | 44.52% |
| then three more | 19.0 | 43.70% | 19.0 | 43.44% |

I had expected to pay a few tenths of a point, and it gains two. The likely reason is that no byte goes on moving a copy to a site that only seems better.

It does not seem to wear out, as the gap follows the backlog. These are seven nights on 200 points with no ranking between them, each of six hours and four more for the rest:

| night | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| points of miss beyond a plan from nothing | 0.33 | 0.66 | 0.66 | 0.74 | 0.88 | 0.62 | 0.76 |
| GB a site still put off | 0 | 13 | 10 | 16 | 20 | 14 | 15 |

One street night was simulated, on 100 points with seed 1. Neither way had a violation, and both met the deadline of 21,600 s.

| | release active after | its rest after | TB filled | late | `viewing_loss` |
| --- | --- | --- | --- | --- | --- |
| ranked anew | 20,639 s | 33,108 s | 6.0 | 1.70% | 0.0059 |
| levels only | 21,304 s | 36,751 s | 6.8 | 1.83% | 0.0059 |

So viewers lose as much, but its rest went on for an hour longer, with a quarter more bytes. I have not traced why, nor simulated the evening after.

## Where it is worse
A cut-off is rounded to the levels that its lane had, which matters in a thin lane. On 100 points:

| titles, and their mean chunks | chunks in a lane, about | miss, beyond ranking anew |
| --- | --- | --- |
| 800, 60 | 120 | 0.59 points |
| 2,000, 60 | 300 | 0.17 |
| 2,000, 200 | 500 | -0.03 |
| 800, 200 | 390 | -0.11 |
| 800, 500 | 980 | -0.20 |

So it needs 350 chunks in the mean lane, counting all rungs. The street city has 4,200.

## Wrong at first
- Raising cut-offs by a sixteenth always took the same lanes, which a long run of single publishes would have worn down. The turns now begin at a lane that depends on the site and the table.
- A small change had to leave the disks within 1% of full. Withdrawing one popular title then lowered the prices, and moved other titles. Up to 3% now waits for the next plan.
- A release used to count as the day's plan. With one every night, nothing would ever have followed the traffic again. So one that keeps the cut-offs leaves the scheduled plan its hour.

## One withdrawal, 25 placements
On an overloaded origin with 3,000 stand-in agents, withdrawing one of 1,000 titles made 25 placements, the last three of 1.1 to 2.5 TB. Its logs were not kept, and I could not repeat it whole.

| guess | trial | result |
| --- | --- | --- |
| The first plan leaves over 3% of the disks empty | the planner alone, on a city of that size | one placement, and no bytes |
| Stand-ins' reports change the plan's input | 200 agents with five tablets each, twice | one placement, and no bytes. They report no views |
| Over 2% of the sites seemed down, so the lanes were ranked anew | the planner alone, with 6% down | a chain of three links and 0.53 TB. Their return brought another, of two links and 0.21 TB |
| Demand has moved since the last plan | each title given another's forecast, on 100 points | withdrawing the least watched title began a whole release |

The third fits: such a plan notes who was absent, each return then brings a further plan, and on that origin sites kept coming and going. The fourth can't have been that run's cause, but is the same fault, and a real city would meet it daily.
In both, a change of titles took up work that was none of its own. Now sites that are down never make it rank anew, and it follows demand only if all that it then fetches is at most twice its own bytes.

I also thought of bounding each step by what the first had announced. The table says only what is to rise, and not what is to fall, so later steps would have let the demand back in. Hence a small change is always one placement.

`TestCutOffsAreKeptOnly...` lost its case of a power cut, since the rule is reversed. `TestAWithdrawalInAPowerCut...` asks for no bytes there, and none at the cut's end.

## Left
- A small catalogue ranks its lanes anew for any change, and so follows demand.
- A republished title goes through a chain, though with no ranking.

## When lanes are ranked anew

| change | levels | placements |
| --- | --- | --- |
| a few titles | Only those that arrive get any. Room that is freed, and changes in demand, wait for the next release or the daily plan | one. Repair brings what didn't fit |
| a **release**: it brings over 1% of the disks or leaves over 3% empty, and new levels for all fetch at most twice that | each chunk's value, less the price that just fills the disks | [steps](../docs/rollout.md#releases) |

Lanes are ranked anew for the daily plan, `roadside replan` and new access points. They also are at a change of titles, whatever its size, if a disk is resized or retired, over 2% of the access points are new,
under 500 tracks (or half of all) stay, the mean lane has under 350 chunks, or the catalogue needs other bands.

On 400 points, a whole release ends at a miss of 43.3%, where ranking the lanes anew gives 43.5% and a plan from nothing 43.2%.

A first plan of the reference street evening took:

| journeys past each access point | processor time | `expected_miss_share` |
| --- | --- | --- |
| 400, each counted by itself (04da27c) | 620 s | 39.72% |
| 120, in bit sets | 130 to 160 s | 39.93% |
| 120, with today's weights and floors | 115 s | 43.24% |
| 480, the same | 270 s | 43.00% |
