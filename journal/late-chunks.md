# Where the plain evening's late chunks come from

## The problem
The plain evening was 3.41% late and stalled 0.85%, against targets of 3% and 0.3%. Its placement miss was four points above what the planner expects, so we began there. That was the wrong end.

Figures are from `roadside sim`, one run each, on seed 2 unless they say otherwise. *Whole* is 12,000 points, scored from 1,500 to 1,900 s. *Small* is 1,500 points of Porto with 5.7 vehicles for each, scored
from 1,300 to 1,900 s, with districts of 400 Mbps, and *tight* is the same with 300. Two nearly equal runs of the small city differ by about 0.03 points.

## The breakdown
We joined the whole city's transfer log with its contacts and its placement. All figures are points of the scored chunks.

| 3.61 late | | 36.7 pulled | | 3.4 met, and not taken | |
| --- | --- | --- | --- | --- | --- |
| no copy on the road | 3.41 | played on time, with no copy met | 25.8 | relayed before the copy was met | 1.3 |
| in the 3 districts whose cellular is full | 1.55 | never played | 5.0 | passed 240 s or more before it was due | 2.0 |
| the less popular half of the titles | 1.52 | a copy was met too | 3.3 | passed where the crowd is 16 or more | 1.5 |
| resumed views | 1.05 | never collected | 1.7 | | |
| a view's second and third chunks | 0.37 | cut off | 0.8 | | |
| the run ended with the player behind | 1.42 | late all the same | 0.8 | | |

The rows of the first and last columns overlap. All of the stall is in those three districts. Backhauls with a crowd of 8 or more are full, and those with 2 to 4 are at 61%.

## Round 1: views that never caught up
The last row was far too large for the stall. It means that the mean late chunk belonged to a view that was 150 s behind. A plan lists 48 sure misses, and chunks that were late already counted among them.
So a view that was over 192 s behind never again bid for a chunk that could be on time.

## Round 2: starts
A first chunk with no copy was late 3 times in 10, but a second or third nearly 9 times in 10. A chunk that is due within 10 s is left to the rescue, which bid by urgency alone, and with one rung that is next to nothing until the last 3 s.

## Round 3: full districts
A late chunk costs the same anywhere, but only in a full district is it a stall. So a view that may run short there adds a part of the district's surcharge to its bids.

| each by itself, on the small city | late | stall |
| --- | --- | --- |
| before | 2.67% | 0.054% |
| late chunks don't use up the list | 2.46% | 0.048% |
| the rescue bids 1.5 times the view's price | 2.54% | 0.023% |
| the first three chunks are floors | 2.56% | 0.035% |
| 0.3 of the surcharge | 2.61% | 0.017% |

The first two, with a lower bid for late chunks, took the whole city from 3.61% late to 3.21%, and its stall from 0.99% to 1.13%. All four, with the longer look ahead of round 4, gave 3.0 to 3.15% and about 0.74%.

The better start made the largest rung alone beat the ladder on a street with ample cellular, 0.053 against 0.056, which a test forbids. The ladder left its budget unspent there, and stepped down for fear of a slow link.
It now counts on cellular and falls back sooner as the price falls below 2/3, and loses 0.049, against 0.051 after round 4. The street evening's price is above that, and its figures did not move.

## Round 4: the whole hour
Our short windows misled us. They begin soon after every view has started at once, so they are rich in views that are behind. In the reference hour that row is 0.16 points, and 2.55 have no copy and no backhaul.
What helps there is to discount far chunks less. On 1,000 points, scored for 1,500 s after 1,800, a discount over 2,500 s in place of 1,000 took 5.48% late to 5.26%. Bidding 1 more for a copy that won't be
met again, with half the doubt about copies ahead, gave 5.38%, and both 5.22%.

These rows are the reference evening on **seed 1**, so they are no longer a clean test of what they compare.

| | late | stall | origin load | egress |
| --- | --- | --- | --- | --- |
| before this entry, and before [jams.md](jams.md) | 3.41% | 0.85% | 0.46 | 0.083 |
| **rounds 1 to 3, and a discount over 1,400 s: kept** | 3.18% | 0.45% | 0.469 | 0.085 |
| and the bid for a last copy | 3.18% | 0.46% | 0.466 | 0.085 |
| and a journey weighs fully only below 0.35 of a stream of backhaul, not 0.7 | 3.16% | 0.45% | 0.467 | 0.083 |
| and new relay copies go to the quietest 40% of sites, not 75% | 3.12% | 0.42% | 0.465 | 0.093 |
| a discount over 2,500 s, the bid for a last copy, and half the doubt | 3.09% | 0.36% | 0.474 | 0.086 |
| and both changes to the planner, and a pull may end 1 s before its tablet leaves, not 2.5 | 2.99% | 0.31% | 0.473 | 0.096 |

Only the discount over 1,400 s is kept, for one rung. A longer one, or half the doubt, each breaks a bound in the tests of `fetch`. The bid for a last copy again puts the largest rung alone ahead of the ladder, 0.048 against 0.049.
The planner's changes and the later pull were not tried on the street, whose egress is near its limit and whose contacts end on a weak signal.

## Late or stalled
A view that has stalled gets ahead again by relaying later chunks, and leaves those between to cellular. That is itself a cause of stalls. We kept it, as [before](one-policy.md#one-rendition-late-or-stalled).

| tight city | late | stall |
| --- | --- | --- |
| catch up from any lag | 2.38% | 0.90% |
| **from up to 600 s** | 2.60% | 0.70% |
| and in a full district, bid for whatever is due soon | 3.87% | 0.40% |
| from up to 40 s | 5.24% | 0.21% |
| never | 5.57% | 0.17% |

On the whole city, not catching up within the full districts gave 5.5% late and still 0.48% of stall.

## What failed in the tablet and the access point
| idea | result |
| --- | --- |
| Buy over cellular before a full district, since its neighbours' links are half idle | Whole: four times as much weight on it took 3.15% late to 3.32%, at the same stall. Done freely, it filled seven districts, at 4.5% and 1.4%. A view with more in hand goes on bidding for later chunks, so no backhaul is freed |
| The whole surcharge, not 0.3 | Whole: 3.49% late and 0.82% stall, against about 3.0% and 0.74% |
| In a full district, every view bids high for what is due soon | Tight: no gain, and a point more of placement miss, since copies that were nearly sure were relayed |
| There, bid less for what is due after it | Tight: 0.08 more late, 0.05 less stall |
| There, start a slow fallback as early as it needs | Tight: stall 0.90% to 1.42% |
| Keep no room for starts in the backhaul's queue | Tight: up to a quarter less stall. Whole: none, and the slowest starts went from 7 s to 8.8 |
| A late chunk bids 0.03, not 0.2 | Small: 0.07 less late. Tight: a fifth more stall |
| Staging bids 0.3 or 1, not 0.6; more is staged; 6 relays open, not 3 | Small: 0.2 worse for each of the first three, and 0.12 for the last |
| Stage 5 or 6 stops ahead; trust guesses more; a wider margin; a sharper curve of shortage | Small: nothing |

## What failed in the planner
The search is at its limit for this format. Expected miss on the small city, from 33.50%:

| change | miss | time |
| --- | --- | --- |
| four times the journeys | 33.36%, and 0.03 points less late | 3.3 times |
| five passes, over half the lanes | 33.47% | 2 times |
| lanes of half the size | 33.48% | 2 times |
| narrower bands | 33.54% | |
| a tenth of the worth for a second copy; a quarter for an unseen journey | 33.48%; 33.49% | |
| no relay copies | 33.46% | |
| 1.2% of the disk free, not 2% | 33.34%. Not kept, since that room is for urgent repair | |

| other objectives | result |
| --- | --- |
| Popularity to the power 0.8, so that misses are spread over more views | Whole: 3.66% late against 3.61%, and the same stall |
| A copy counts less the earlier it is met at a crowded radio, since those are the ones passed by | Whole: 3.30% against 3.15%. The placement miss rose too |
| More weight for a view's first 30 s | Small: 0.07 less late at first. With the row above, and once views caught up, 0.18 more |
| More weight for journeys of 60 s or less on idle roads | Small: nothing |

We did not feed measured prices back into the planner. The crowd already tells which backhauls are full.
