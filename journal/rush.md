# The rush: why its stall does not halve

## The problem
On the reference `rush` we had 0.45 of the best peer's late share, but 0.69 of its stall share, against an aim of a half. Four fairness
rules had moved it by 0.3 points ([tablet-worth.md](tablet-worth.md)). The radios' floor was 0.11% late, so it looked as if nearly all of the
loss were ours. Our guess was that the placement was at fault, and that whole stretches of fewer titles along the corridor would cure it.

## Where the stalls are
We sampled every viewer every 5 s, and sorted access points by their crowd. This is five minutes in the middle of the jam, for the corridor's vehicles.

| crowd | access points | viewers | stalled | radio in use | of it, played | of it, to other vehicles | backhaul in use |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 to 25 | 76 | 1,525 | 30% | 84% | 66% | 47% | 93% |
| 25 to 50 | 83 | 3,743 | 33% | 90% | 81% | 13% | 97% |
| 50 to 100 | 35 | 2,135 | 50% | 97% | 85% | 6% | 97% |
| over 100 | 8 | 894 | 55% | 100% | 82% | 4% | 98% |

Every link is nearly full, and most bytes are played. A radio carries 25 viewers, so 8,700 viewers have radios for about 5,000, and cellular
adds 1,500. Loading up first helps less than the design supposed. The vehicles crowd the approaches from 15 minutes before the window, and only about a fifth of what is
watched in it belongs to a view that had begun by then. To halve the peer's stall we need about 1,350 more streams.

## The floor was loose
Those counts could not be squared with a floor of 0.11%. That bound was valid, but its subgradient steps never settled: a radio's minute is
either priced or free, and thousands hovered between. The problem is a flow, so its bound is a cut. Balancing all loads by Frank-Wolfe steps and
cutting at the overloaded ones gives **2.47%** in the same 60 rounds. It still knows when each passenger will leave, and every route.

## What we tried
A full run takes 2,900 CPU seconds, so these have only the corridor's 9,000 vehicles, from 1,000 to 3,000 s, on seed 3. Shares are of those viewers.

| change | late | stall | worst 1% |
| --- | --- | --- | --- |
| none | 67.0% | 41.3% | 900 s |
| fetch any chunk over cellular before a strained district, not only sure misses | 67.0% | 41.2% | 901 s |
| a stalled view keeps cellular busy ahead of need | 66.8% | 41.6% | 911 s |
| relay chunks whose copy lies in the jam, to save its airtime | 67.0% | 41.3% | 899 s |
| bid less for copies that will be met again | 66.9% | 41.3% | 901 s |
| count a view as in hardship after 5 s, not 60 | 67.2% | 41.2% | 901 s |
| expect a jammed view to get a third as far | 66.9% | 40.9% | 897 s |
| plan a stalled view for when it will really play, nearest chunks first (b37f2df) | 69.3% | 40.2% | 880 s |
| planner: second copies worth ten times more everywhere, so longer stretches of fewer titles | 64.9% | 41.1% | 933 s |
| planner: a crowded holder covers a journey only in part (from a crowd of 20) | 65.3% | 40.0% | 939 s |
| **unlimited disks** | 59.9% | 29.4% | 777 s |

On the reference corridor, cut down in the same way, we stalled 45.1%. Unlimited disks gave 41.4% with our tablet and 40.2% with `lookahead`,
and 30% more cellular in each district gave 40.1%.

The aim needs about 30% less stall. No change to the tablet gave 3%, and no placement more than that. Even unlimited disks give only 8 to 29%.
Our guess about the placement was wrong in size: longer stretches lower the late share, since popular titles get ahead, and leave the stall where it was, since the same bytes are played.

## What we kept
Partial cover, from a crowd of 30, because it also helps the evening ([planner.md](planner.md)). The stalled view's own schedule lost: it buys one point of stall with two of
late share. What would halve the stall is more supply: radios or cellular along the corridor, or a lower rendition in a jam, which a player with several tracks chooses by itself.
