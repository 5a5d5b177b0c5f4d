# Following demand within minutes

## The problem
Plans are made daily, from forecasts and from views that have ended. A title that nobody forecast is relayed all evening.
With `-surprise 0.05`, three titles from the least watched half get 5% of the views. On a street evening their `late_share` stayed at twice the city's.
A plan that knew of them from the start would have had it at 1.6%, so the room is there. The difficulty is to get the bytes
through the very backhauls that those titles have filled.

All figures are from `sim` on 1,000 access points of Porto, seed 2, `-warmup 300 -scored 1800`, one run each. Every vehicle begins with an empty tablet
at time 0, so the first ten minutes are a city-wide jam. Pairs are `late_share` in percent from minute 10 on: the three titles' / the city's.

## The signal
A view is reported when it ends, 20 minutes too late. But every contact begins with a look at the track, so access points report those.
One site sees a surprise title every six minutes, which says nothing. The city sees it 200 times a minute. So the leader counts, for both designs.

## Two designs
**A small placement** (commit 236a3ee). The leader raises the title's levels in the active table, and ranks no lane again. The cut-offs in place then select its
copies, and each disk gives up as many bytes of its least valuable. The step ends after 150 s, and repair brings the rest. Guides show the copies, and peers feed them.

**Stock.** The leader only names the hot tracks. Each access point draws chunks of them, bids for the backhaul by the pulls that each will save, and keeps them as spare.

| with the tablet before it went by prices | plain | street |
| --- | --- | --- |
| neither | 9.6 / 5.5 | 54.7 / 26.6 |
| a plan that knew beforehand | 0.2 / 3.7 | 1.6 / 23.2 |
| small placement, as bulk fill | 10.1 / 6.1 | 52.1 / 27.6 |
| small placement, as urgent fill | 10.3 / 7.0 | 44.2 / 27.6 |
| stock, first form | 7.3 / 6.5 | 21.9 / 25.7 |

I had expected the placement to win. It filled about 0.85 GB on each access point and changed little. As bulk, it gets a floor of the busy backhauls, where the viewers are.
As urgent fill it takes from every viewer alike, and its copies serve only once the whole step has ended. It could not run in mid-chain either, which is when titles are new.
Stock serves from its first chunk, goes to busy sites first, and knows nothing of rollouts. So I kept stock.

## Fitting the stock
With today's tablet. *Hits* are the pulls that a chunk is expected to save in half an hour. *Stall* is the plain evening's `stall_share`, nearly all of it in the first ten minutes.

| | plain | stall | street |
| --- | --- | --- | --- |
| none | 8.2 / 5.0 | 0.77% | 51.3 / 24.8 |
| bid 0.3 a hit, at most 1 † | 8.3 / 5.1 | 0.79% | 43.0 / 26.0 |
| bid 1 a hit, at most 3 † | 7.8 / 5.3 | 0.90% | 33.9 / 25.2 |
| bid 3 a hit with no ceiling, from 2 hits | 4.6 / 4.8 | 1.19% | 33.3 / 24.0 |
| the same from 1 hit | 4.1 / 5.3 | 1.62% | 26.3 / 23.9 |
| bid 1 a hit from 2 hits, with a deadline in the queue | 5.0 / 4.9 | 1.04% | 34.3 / 24.2 |
| bid 4 for each hit after the first, from 1.3 hits | 4.5 / 5.0 | 1.26% | 29.2 / 23.9 |
| that, with hits divided by 1 + 4 times the strain on cellular | 6.6 / 5.4 | 0.81% | 29.0 / 24.0 |
| that without the strain, on half of the link, and allowing for three times what relays have left | 4.9 / 4.8 | 1.07% | 29.7 / 23.9 |
| the last, with 1 + 2 times the strain | 6.3 / 5.0 | 0.81% | 30.0 / 23.9 |
| **the same, allowing only for what relays have left** | 5.8 / 5.0 | 0.85% | 29.8 / 23.9 |

† On a slightly earlier tablet, whose street figures without stock were 52.9 / 25.4.

- Modest bids stock only quiet sites, which nobody passes. A chunk that ten viewers will take is worth more than any one relay, and has to bid so.
- Stock is an investment, and in a jam it is paid for in stalls. I gave up the plain evening's target for minutes 10 to 20 to keep those down.
- With 32 chunks of spare space, stock and relayed chunks pushed each other out, and a district's `late_share` rose from 19% to 26%. Stock now leaves five minutes of pulls their room.
- In a town with short titles that have 8% of the views each, relays alone leave enough spare copies. Stock raised its `late_share` from 4.4% to 5.0%. Counting those copies makes that 4.8%, nearly all of the rise in its first four minutes.
  Counting them three times made it 4.5%, but left the plain evening's titles later than the city for good.

## Left to try
Guides don't show stock, so tablets still relay some chunks that they would have met, and choose smaller rungs than they need. Stock comes from the origin, though
a neighbour often has it. A relay of a hot chunk is the best stock of all, and bids only for its own viewer.
