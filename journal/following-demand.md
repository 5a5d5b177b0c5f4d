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

## Showing it, and reusing relays
That met the aim from about minute 20 on 1,000 points, and not by minute 30 on the whole street city. These runs have `-warmup 600 -scored 1200`, so views begin over the first five minutes.
The pairs are for minutes 10-15, 15-20 and 20-30. The last column is the whole city's figure over those 20 minutes, which shows what the others pay. Each row changes one thing.

| street | 10-15 | 15-20 | 20-30 | `viewing_loss` |
| --- | --- | --- | --- | --- |
| no stock | 65.6 / 30.8 | 51.1 / 24.1 | 53.1 / 24.7 | 0.1111 |
| stock as it was | 55.1 / 31.9 | 30.5 / 23.2 | 23.1 / 23.3 | 0.1195 |
| on the whole link, not half | 54.1 / 31.8 | 30.1 / 23.0 | 22.5 / 23.3 | 0.1190 |
| for three times as many visitors | 53.5 / 34.9 | 25.7 / 24.8 | 13.2 / 22.7 | 0.1376 |
| a viewer's pull bids 1 for each later hit | 48.5 / 31.8 | 23.4 / 23.8 | 17.5 / 24.0 | 0.1262 |
| guides show every spare chunk, at no cost (a bound, not a design) | 31.9 / 30.8 | 10.6 / 22.1 | 11.6 / 22.4 | 0.1150 |

I had expected more stock to be the answer. The stock was there, and tablets didn't plan for it: a view chooses its rungs minutes ahead, and had the smaller chunk by the time that it met the full one.

Reporting the chunks would be 20 MB a bulletin for 12 hot tracks. But the picks are seeded, and stock is all picks above one threshold, so one byte for each access point says which: the **depth**.

| street, from the depth | 10-15 | 15-20 | 20-30 | `viewing_loss` |
| --- | --- | --- | --- | --- |
| what is here or due within 60 s; a tablet keeps the hops that it was told | 41.4 / 31.4 | 17.6 / 22.6 | 15.7 / 22.8 | 0.1174 |
| one guide in four tells them again | 32.6 / 30.9 | 10.9 / 22.1 | 12.3 / 22.6 | 0.1157 |
| every guide does | 33.1 / 30.9 | 11.5 / 22.2 | 12.6 / 22.6 | 0.1157 |
| one in four, and only what is here | 38.4 / 31.1 | 12.2 / 22.2 | 12.3 / 22.5 | 0.1159 |
| **one in four, and what is due within 300 s** (8409ca8) | 31.5 / 30.9 | 10.6 / 22.1 | 12.4 / 22.6 | 0.1157 |
| that, and a viewer's pull bids 0.3 for each later hit | 29.5 / 30.8 | 9.7 / 22.6 | 10.7 / 23.0 | 0.1178 |
| the last, with copies half as dense again | 23.7 / 31.4 | 7.7 / 22.9 | 7.7 / 22.4 | 0.1235 |

With one rendition it is the other way round. Showing does nothing, since the tablet takes whatever it meets, and the bid for later hits does it all.

| plain | 10-15 | 15-20 | 20-30 | `late_share` |
| --- | --- | --- | --- | --- |
| no stock | 10.7 / 5.9 | 7.3 / 3.8 | 4.6 / 3.3 | 4.09% |
| stock as it was | 9.6 / 6.9 | 4.6 / 3.9 | 3.1 / 3.1 | 4.30% |
| shown, as in the bound | 9.5 / 6.8 | 4.5 / 3.7 | 3.2 / 3.1 | 4.18% |
| not shown; a viewer's pull bids 4 for each later hit | 2.4 / 7.6 | 1.1 / 4.7 | 1.4 / 3.9 | 5.05% |
| not shown; it bids 1 | 3.6 / 7.0 | 1.3 / 4.1 | 1.7 / 3.4 | 4.49% |
| **shown; it bids 0.3** (ef8de47) | 6.1 / 6.8 | 2.1 / 3.8 | 2.3 / 3.2 | 4.24% |
| shown; it bids 0.15 | 7.2 / 6.8 | 2.7 / 3.8 | 2.6 / 3.1 | 4.22% |

So that bid is only for titles without a ladder. On the street it would have met the aim in the first column too, but by taking from everybody else, and for good: minutes 20-30 lost 0.0850 in place of 0.0826.
The aim can always be met in that way, which is why every table has the last column. The rejected rows were switches in a scratch build, and are in no commit.

The depth was first a byte of each guide's loads. No tablet needs it, so it stays in the bulletin. That one byte had also moved a small town's `viewing_loss` by 0.002, with nothing hot, which says how much of such a figure is chance.

**Stock from neighbours** was not built. It is the puller's downlink that is full, so the source can't change what is late, and all stock together adds at most 0.002 to `origin_egress_load`.

## The whole city
Porto, seed 1, with the same window. Single minutes cross at 12 on the plain city, and at 14 on the street.

| | 10-15 | 15-20 | 20-30 | `stall_share` |
| --- | --- | --- | --- | --- |
| plain, no stock | 13.8 / 8.9 | 8.9 / 6.7 | 6.1 / 5.6 | 3.42% |
| plain | 9.0 / 9.3 | 5.5 / 6.9 | 4.1 / 5.7 | 3.43% |
| street, before stock was shown, and before relay from neighbours | 60.6 / 31.9 | 36.3 / 22.1 | 24.0 / 20.2 | |
| street | 36.9 / 31.5 | 13.3 / 21.6 | 10.1 / 20.3 | 0.003% |

So the plain city's stall is not from stock. It is that of 60,000 empty tablets that begin within five minutes.

Stock remains an investment. On 1,000 points the street city loses 0.192 in place of 0.166 in minutes 10-15, and 0.083 in place of 0.087 from minute 20. It pays if the title stays hot for an hour or two.

## On real processes
Before stock was shown, a drill of 40 access points and 200 vehicles, with a ladder and 36% of the views on three such titles, played 14,618 chunks with none wrong and no promise broken.
This is those titles' `late_share` in each minute. The run is too short and too small to tell the two simulations apart.

| | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| drill | 71 | 71 | 59 | 39 | 28 |
| `sim` | 69 | 66 | 53 | 43 | 24 |
| `sim`, without stock | 69 | 66 | 63 | 52 | 30 |

## On 1,000 access points, at 8409ca8

Five of the least watched titles got 5% of the views, from time 0. [The manual](../docs/performance/demand.md) has the commands.

This is `late_share` in percent, for those titles / the whole city. The columns without stock are from a build whose census finds nothing hot.

| minutes | plain, without stock | plain | street, without stock | street |
| --- | --- | --- | --- | --- |
| 10 to 15 | 14.8 / 8.9 | 11.0 / 9.6 | 65.1 / 27.8 | 36.2 / 27.8 |
| 15 to 20 | 10.4 / 6.3 | 5.5 / 6.7 | 52.9 / 24.0 | 16.5 / 22.4 |
| 20 to 30 | 7.6 / 4.7 | 3.8 / 4.6 | 47.1 / 21.3 | 14.1 / 20.0 |

The aim is that they are no later than the city from minute 10. They get there at minute 14 on the plain city and 15 on the street: **missed**. Every view begins
with an empty tablet in the first minutes, so there is no backhaul to spare just when stock is wanted.
[The whole city on Porto's roads](following-demand.md#the-whole-city) gets there at minutes 12 and 14.

Stock costs the city before it pays:

| | without stock | with |
| --- | --- | --- |
| street `viewing_loss`, minutes 10 to 15 | 0.140 | 0.159 |
| the same, minutes 20 to 30 | 0.077 | 0.072 |
| plain `late_share`, minutes 10 to 30 | 6.14% | 6.37% |
| plain `stall_share`, minutes 10 to 30 | 0.057% | 0.065% |
| plain `origin_egress_load` | 0.354 | 0.357 |

`TestATitleThatAllWatchGetsSpareCopiesWithoutAPlan` has three origin nodes and 24 access points stock a title that has no placed copy.
