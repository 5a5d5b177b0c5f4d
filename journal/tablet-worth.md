# What a tablet asks for, and what an access point serves first

## The problem
About a third of chunks have no copy within reach. They need 110 Gbps of backhaul out of 240, but 60% of viewing time is spent at
the 18% of access points that have eight or more vehicles in range, and those have backhaul for 3.3 streams each. With a tablet that
relays only shortly before a deadline, our own placement is 31% late on a 2,000-point city. So the question is who gets which backhaul, and when.

Figures are late share unless named. They come from `roadside sim` on seeds other than the reported one, with the placement held
fixed within each table. *Small* is a 1,000-point city with the full catalogue. *Thin* is the same with 15 Mbps of backhaul.
*Full* is the whole city, seed 2.

## Round 1: bids
Each request carries a worth, and the highest is served. The first version took each tablet's supply ahead to be an equal share of each backhaul.

| small city | late | origin load |
| --- | --- | --- |
| first version | 3.07% | 0.540 |
| no staging | 4.15% | 0.511 |
| staging 4 stops ahead, not 2 | 3.08% | 0.543 |
| one relay queued, not two | 3.93% | 0.530 |
| twice the doubt about supply | 2.83% | 0.549 |
| a needless relay costs 0.15, not 0.02 | 3.43% | 0.524 |

We thought that we were done. The full city gave **7.7% late and 1.8% stall**, of which 6.05 points had no copy and no backhaul.

## Round 2: the lag cascade
Our guess was that tablets ignored what their share of a busy backhaul costs others. So access points now publish how much of each
link went to bids of five levels, and a tablet works out the bid that it will need. That helped a little. What really mattered
turned up by accident, in a scan of constants.

| thin city | late | stall |
| --- | --- | --- |
| round 1 | 12.87% | 1.19% |
| prices, next pull opened a round trip early | 11.98% | 0.86% |
| the same without the early opening | 12.57% | 1.04% |
| the same with equal shares in place of prices | 12.29% | 1.00% |
| prices, and no cellular race against an admitted request | 10.53% | 0.30% |
| prices, and **a chunk that is late already bids 0.3, not 1** | **7.06%** | 0.61% |

After one stall, a view's next chunks are all past their deadlines. They looked the most urgent, won every auction, and arrived late
anyway, so the backhaul carried bytes that could not count and the view never caught up. Now those go to cellular, and the backhaul
works on chunks that can still be on time. Leaving a chunk to cellular 4 s *before* its deadline gained another tenth (12.0% to 10.8% on a
400-point city; 6 s was no better), since relays that tight are often cut off or raced.

Full city: **3.17% late, 1.45% stall**.

## Round 3: cellular has districts
All of that stall was in 3 of 50 districts, where 7 to 11% of chunks were late and cellular carries 6%. The districts next to them had room.
So tablets report how slow cellular is, bid more for chunks that come due where it is slow, and fetch hopeless ones over cellular before they get there.
Fetching over cellular *early* goes against "cellular is the last resort", and was the boldest thing that we tried here.

| | late | stall | worst 1% of views |
| --- | --- | --- | --- |
| full, round 2 | 3.17% | 1.45% | 302 s |
| full, round 3 (first 15 scored minutes; the planner had also gained, and placement miss was 1.5 points lower) | 3.22% | 0.48% | 108 s |
| small with every district saturated, without | 5.49% | 1.70% | |
| the same, with | 5.76% | 1.60% | |

It only helps where a neighbour has room, and costs about 0.3 points where none has. We kept it: a stall is worse than a paid chunk, and a large city has both kinds of district.

## Round 4: slow starts
With the planner's later gains the full city was 2.77% late and stalled 0.14%, but the slowest 1% of starts took 5.9 s against a target of 3.
We blamed slow cellular and gaps in coverage. Counting showed that three in four slow starts began *in range*. A busy backhaul's queue
was full of admitted requests with no slack, so a first chunk could not go ahead of them and was refused.

| small city with very thin cellular | starts over 3 s, of 2,510 | late |
| --- | --- | --- |
| before | 635 | 6.22% |
| the queue keeps room for one opening | 310 | 6.21% |
| for two | 274 | 6.25% |
| for one; the opening is also staged at the next stop, and cellular starts sooner where it is slow | 274 | 6.24% |

Starting cellular sooner did nothing alone (531 against 530 on another city). We kept all three. Over half of the slow starts that remain begin out of range.

On the reference evening this took the slowest 1% of starts from 3.6 s to 2.7 s, and **cost** 0.16 points of late share (2.28% to 2.44%), nearly all in a
view's first three chunks. The small city had not shown that. We kept it, since every passenger notices a slow start. It also makes the `lookahead` peer
a little later (12.6% to 13.0% on the small city), so the published peers are from before it.

## Round 5: the jam
In a small town that is jammed from end to end, our worst-off views stalled longer than the peer's, and a test said so. Thirteen points less
late share had been bought with stalls: the links worked ahead of schedule while players waited for cellular that never came.

| | jammed town: late, stall, worst 1% | 300 points with a corridor |
| --- | --- | --- |
| before | 36.0%, 27.0%, 157 s | 13.3%, 6.2%, 432 s |
| a view that has stalled 60 s bids for its late chunks | 36.6%, 26.4%, 153 s | 14.1%, 6.1%, 406 s |
| and all other views bid 30% less | 36.8%, 26.8%, 154 s | 14.2%, 6.3%, 419 s (a slower ramp) |
| or bids fall with distance from the playhead where cellular is twice as slow (4b7d100) | 37.2%, 24.0%, 143 s | 15.2%, 6.0%, 416 s |
| the same, only where it is five times as slow: kept | 36.5%, 25.8%, 151 s | 14.4%, 6.6%, 430 s |
| our placement with `lookahead` | 49.1%, 20.4%, 128 s | 29.6%, 10.8%, 568 s |

On the 300-point city the rule that we kept is a loss of one point, and we chose its threshold with the jammed town's test in view. What decided it was the full
rush, where it gains a little: 13.8% to 13.5% late, 9.0% to 8.9% stall, 1,139 to 1,128 s. The reference evening went from 2.44% to 2.56% late across the same commits, which
we had not expected. Applying both rules at once from the first second of stall gave 13.6% late and 8.7% stall on the full rush. None of these halves the peer's stall. [rush.md](rush.md) has why.

## A gain that we gave back
Not racing cellular against an admitted request was worth 1.5 points in round 2. But if that access point then went silent, the fallback was
too late, which breaks the fourth promise. Now the request's deadline is the fallback's last call. That cost nothing: 5.18% against 5.26%.

## What did nothing, or harm
| idea | result |
| --- | --- |
| Skip copies that will be met again, to save airtime | Placement miss rose from 36.9% to 38.9%. The last copy is too often missed. Now every copy is taken, in order of worth |
| Views that lag bid less, so that stalls fall on few | Stall 1.57% to 1.49%, and unfair. Dropped |
| Start cellular twice as early when it is slow | Late 5.76% to 6.07%, stall no better |
| Guess routes for 48 stops, not 24; trust the guesses less | No change. Wrong route guesses are 0.03 points of the late share |
| Give tablets the true curve of how long views last, in place of a steady rate of leaving | 1.95% to 1.92% on 2,000 points, with the generator's own curve. Not worth measuring and sending it |
| Hold the openings of likely titles | Not built. All view starts are 0.2 points, and the likely titles' openings are on every disk already |
| Carry copies to access points for repair | Not built: the scenario has no uplink from tablet to access point |

## The trade against origin load
Reading further ahead pulls more chunks that nobody watches: 8% of pulled bytes at the busiest access points, and 20 to 27% at quiet ones.
On the small city, counting each other tablet as 0.2 of a rival gives 2.15% late at a load of 0.545, and counting it as none gives 2.32% at 0.499. We chose 0.1.

## Is the peer fair?
`lookahead` on `random` gave 25.4% late and 41.4% placement miss on the full city, where the initial design's independent rough model gave 25% and 41%.
It shares our scheduler and our fallback. We also gave it our rule of leaving late chunks to cellular. Its late share fell from 23.9% to 20.1% on a
thin small city, but its stall share tripled to 20% and over 1% of views never started. Nobody would ship that, so the peer does not have it.
