# A better picture from the same links

## The problem
The street evening lost 0.091, and was 22.0% late. Nine tenths of the loss is at the fifth of the sites where radio and backhaul are both full. There a sixth of the backhaul
carries chunks of which the view met a copy, and a fifth of the airtime chunks that are never played. A bound by link prices, for a delivery that knows the future, is 0.025.
So the links are there, and what is missing is knowledge: of the road ahead, of what is popular, and of which copies can really be had.

Figures are `viewing_loss` and `late_share`, one run each. *Small* is the street evening on 400 points of Porto, seed 2, scored from 1,000 to 1,500 s.
Changes that should do nothing move its loss by about 0.0002.

## What each change gains
| small | loss | late |
| --- | --- | --- |
| the last release | 0.0761 | 20.2% |
| its policy, with today's charges for joins, fades and forgotten relays | 0.0757 | 20.1% |
| routes guessed from up to 24 past sites | 0.0752 | 19.9% |
| and no staging at full sites | 0.0734 | 19.4% |
| and the tablet's three constants, calibration and the planner's weights | 0.0711 | 18.5% |
| and a copy's doubt by its radio | 0.0703 | 18.5% |
| as built, with those rules in their final forms | 0.0692 | 18.3% |

On a build from before today's charges, routes alone gave 0.0751. Staging and the constants together took that to 0.0734, calibration to 0.0725, and the weights to 0.0711.
The three constants were not measured one by one. Nor do we know which of the final forms gave the last 0.001.

WHOLE

## Longer memory of routes
A turn goes by the last two sites. The model now also counts turns after runs of 3, 5, 8, 14 and 24, and a guess goes by the longest that it knows. We judged
models without simulating, on 2,000 points, by the share of a vehicle's next 24 sites that a guess has.

| model | share met | MB |
| --- | --- | --- |
| two sites | 0.410 | 0.2 |
| runs, every passage counted | 0.486 | 0.9 |
| **runs, each trip counted once** | 0.487 | 0.9 |
| without the vehicles that look like buses | 0.488 | 0.9 |
| runs of up to 8; up to 12 | 0.471; 0.477 | 0.5; 0.7 |
| nine lengths; runs that five trips took, not ten | 0.490; 0.491 | 1.4; 1.2 |

Counting a trip once needs no guess at what a bus is, and keeps one vehicle's loop from being read back. Half of what a guess says is still wrong, since a past says little
of where a trip will end. An earlier trial had 0.0735 for such runs alone on the small city. We did not reproduce that, and found no cause: its model guesses no better there (0.409 against 0.406).

The contact's length now goes by the likeliest turn, which takes its mean error from 1.86 s to 1.72. That gained no picture (0.0752, against 0.0750 by the mean of all turns). Better estimates of a vehicle's pace gained 0.03 s.

The price is privacy: a tablet without a route tells 24 sites of its past, where it told three. Its questions overlapped before, so they could be joined, but now one says as much as eight minutes of them.

## Calibration
A forecast that is off by a random factor is too high on average where it is high. The blend with a title's own views mends that for the head, but the tail has too few. So a local
regression first turns each forecast into the views of titles like it. New titles are left out: stale forecasts of old titles would flatten the fresh ones.

The first form had no least number of views. With a dozen, the curve was luck, and two tests of repair during a release failed on the placement that came of it: early chunks were short for 549 s where 400 are allowed.
Calibration now waits for 1,000 views. That repair was so slow on an odd placement was not looked into.

## The planner's weights
A miss on an idle road now weighs a tenth, and a radio counts as full sooner. We first did that for every catalogue. With one rendition the small plain evening was then 3.51% late against 3.34%, and a hurried
release lost a quarter of its gain. So only ladders have the new weights.

## A copy's doubt
Every copy ahead was missed one time in five. It is now 0.35 where a small bid would lose 0.4 of the radio, and 0.08 elsewhere or with a second copy.
Trusting idle radios more, without doubting full ones more, gained nothing (0.0711).

RELEASE

## What failed
Each is against 0.0711, but for the first two, which are against 0.0734.

| trial | small |
| --- | --- |
| a least price for far chunks, since a quiet road may lead to a busy one | 0.0805 |
| a fifth of the least bid for a relay | 0.0732, for 2% more origin load |
| a discount over 700 s, and a quarter of that least bid | 0.0722 |
| counting on more of a busy link (`rivalsAnswer` 0.1) | 0.0726 |
| trusting guesses less (0.5) | 0.0710 |
| a margin of 3 chunks | 0.0708 |
| less patience at the radio, and a smaller bonus for relayed chunks | 0.0704 |
| those two, and the copy's doubt, which alone gives 0.0703 | 0.0702 |
| relay copies on the quietest 45% of the sites, not 75% | 0.0705. Not kept: it leaves relays fewer uplinks, and we did not measure that |

## What is left
The tablet's constants are at a flat optimum, so no more will come of turning them. Not tried: planning again by measured prices and hits, and charging the planner for a busy site's airtime.
A view's length can't be told from its line, place or time in the reference scenarios, which draw it alone, so that needs a city that has such a pattern. Nothing here cut the bytes that are never played.
