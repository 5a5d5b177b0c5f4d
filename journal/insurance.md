# Insuring a crowd with the lowest rung

## The problem
A title with no [last resort](last-resort.md) still stalls in a jam or a crowd's power cut. The logs of [the towns](last-resort.md#the-towns) showed that little of that is forced. In the district that stalled most,
the sites that kept their power relayed more bytes of better rungs than of the lowest, and two fifths of what was played in the dark was the full picture. Views held minutes of it, with holes that they expected to fill on the way.

## The choice
A view that is *exposed* bids 3, which is above any better rung's price, for the lowest rung of all that it lacks of the next 1,000 s. It counts on no copy ahead. This replaces the cushion of 400 s that a warned view fetched before a jam.

| loss; stall, one run each | jam 2 | cut 2 | cut 3 |
| --- | --- | --- | --- |
| before | 0.653; 3.84% | 0.533; 4.45% | 0.470; 1.95% |
| the [pace](pacing.md) alone | | 0.531; 4.43% | 0.465; 1.83% |
| and a bid of 1.5 in crowds of 60, less where a copy should be met | 0.614; 2.13% | 0.548; 4.24% | 0.476; 1.20% |
| in crowds of 40 | | 0.535; 3.28% | |
| and a bid of 3, whatever the copies | 0.611; 0.63% | 0.539; 1.92% | |
| that in crowds of 55, and before any dark stretch | | 0.537; 2.06% | 0.485; 0.17% |
| **as built** | 0.609; 0.75% | 0.536; 2.34% | 0.480; 0.25% |

Jam 3 went from 0.580 and 2.25% to 0.588 and 0.27%. A horizon of 900 s stalled as little as one of 1,500, and lost 0.003 less.

Insurance is dear: we put it at 0.2 of loss for each insured view, which the stall that it spares about makes up. We had expected an eighth of the bytes to cost little. But most full chunks are placed, and most of the insurance is relayed, and much is never watched.

## Who is exposed
So all turns on insuring nobody in a usual evening. These are the shares of vehicles at a site with so many others, in the whole city:

| over | 45 | 60 | 70 | 80 | 100 |
| --- | --- | --- | --- | --- | --- |
| street evening | 5% | 1.2% | 0.3% | 0 | 0 |
| worst evening | 34% | 28% | | 21% | 13% |
| those of them whose site goes dark | 61% | 53% | | 47% | 37% |

A crowd of 70 exposes a view, and one of 40 does if traffic crawls or the district is full. The towns' crowds are smaller than the city's, so they understate the gain.

| a dark stretch ahead exposes | cut 2 | cut 3 | a usual cut, which never stalls: loss |
| --- | --- | --- | --- |
| never | 0.522; 2.54% | 0.469; 0.27% | 0.144 |
| always | 0.537; 2.31% | 0.487; 0.23% | 0.257 |
| after a crowd of 16 | 0.529; 2.40% | 0.480; 0.24% | 0.207 |
| **where cellular is failing** | 0.536; 2.34% | 0.480; 0.25% | 0.144 |

We nearly kept the third row, and found its cost only by running a cut that needed no help. The kept row gains little in these towns. It is there since the whole city's dark stretches take ten minutes to cross, and its jam's sites tell of no crowd once they are dark.
