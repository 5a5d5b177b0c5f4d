# A tablet's own stock

## The problem

Nine tenths of the street evening's loss is at a fifth of the sites, where radio and backhaul are both full. Real tablets have 32 to 128 GB, and
used 2. Giving a view all 128 gained nothing (0.0757 to 0.0755), since it can't get the bytes where it needs them.

Figures are `viewing_loss` on 400 sites of Porto, seed 2 ("small"), unless they say otherwise. "Hard" is seed 3 with a crowded centre, half of
the views resumed, and short rides. Rows of one table are of one build.

## The roofline

- 126 GB is 42,000 chunks, 0.5% of the catalogue. The best such set is about a sixth of all plays, and the sites have those already. So most of
  the gain has to come from the disks that it frees.
- A site's backhaul brings 206 GB a day, and has five tablets: 41 GB each, if nobody watched and nothing was released. Placed copies add what the
  radio has time for. A release of 1,500 titles with 37% of the views turns over about 46 GB of a full stock. So with such releases a stock
  of 126 GB can't fill, by any policy. We get 30 to 34 GB a day.

## The design

| choice | instead of | why |
| --- | --- | --- |
| One ordered list, of which a tablet takes a start | a stock for each line or vehicle | The planner can only take a chunk off the disks if nearly all have it, and that is half of the gain (below). Sizes nest, a shelf is a bit a chunk, and it can't show what was watched. A stock by line was estimated, not run: what a line lacks is played about a fifth as often as what the list has |
| The planner goes by the depths that ended views report | an operator's setting | Empty, small and older tablets then keep their copies with no step to remember |
| Blind `Idle` requests | a look, and offers | A look counts as demand and needs a pass. A refusal costs one round trip |
| No manifest until the title is played | verifying on arrival | A manifest is 184 kB on a backhaul that may be full, for as little as one chunk. A wrong chunk is found when read, and takes its track with it |
| A line of their own in the scheduler | the lowest bid | Any pull outranks bulk filling, and counts in the loads that tablets and the leader go by |
| Idle pulls from the origin | from neighbours | An uplink that is booked can't be taken back. On a town of 80 the two were alike (6.51% and 6.55% late) |
| The list in the nodes' memory | a blob in the settings | No stored format, backup or salvage has to know of it |

## What each part gains, at 128 GB

| | small | hard | plain, late |
| --- | --- | --- | --- |
| no stock | 0.0755 | 0.244 | 3.37% |
| the stock alone | 0.0614 | | |
| placed around, with the census as it was | 0.0583 | 0.194 | 2.26% |
| **placed around, and the census mended** | **0.0495** | 0.196 | 1.78% |
| that, with airtime worth 0.03 or 0.4 in place of 0.1 | 0.0507, 0.0506 | 0.195 at 0.4 | 1.92% at 0.4 |
| with a start worth 2 for 10 s in place of 0.6 for 4 (kept) | 0.0496, and a start's p99 of 2.5 s for 3.2 | | |
| trusting stocks 0.995 in place of 0.97 (not kept: a wiped tablet would find next to no copies) | 0.0489 | | |

## What went wrong

- **A 4 GB tablet was worse than a 2 GB one** (0.0834). Only the curve showed it: at 128 GB the result matched an earlier trial, and I had taken it for
  the limit. The census reads what a title was placed for from its opening's level, so all stocked titles looked like surprise hits, and took the
  twelve places from the real ones. It now goes by the first part that is not stocked, and a tablet that plays from its stock is no visit.
- **The second day was worse with stocks** (0.048 against 0.038 on 80 sites). With the other run's placement the same stocks gave 0.033. The
  simulator counted idle pulls as viewers', so the leader saw no idle hours, and never rolled out the rest of the release. The daemon goes by the
  scheduler's load, and was right.
- **I guessed that partial stocks should count for less,** since the busiest roads fill last. That came from a town so small that a reserve of 0.091
  for 0.09 moves its late share by 14%. Measured after two days' driving, the share to the power of 1, 2 and 6 gave 0.0257, 0.0267 and 0.0281, and
  in a mixed fleet 1 and 6 gave 0.0655 and 0.0676.
- **The first day's own peak lost 0.031 from empty stocks, and 0.012 with 2 GB.** That run spent a cellular load of 0.014, and the other
  three of the first two days about 0.002, all of a budget of 0.03. I suspected the budget's price, but it was at its least. A district's
  surcharge could stick: see [picture.md](picture.md#a-surcharge-that-stuck). With that mended the peak loses 0.0076, and 0.0087 with 2 GB,
  at loads of 0.013 and 0.014. The later days were not run again.

## The rules as they stand

| step | what happens |
| --- | --- |
| listed | The origin's leader orders the open titles' chunks, in their largest rung, by what a copy on every tablet saves in disks, misses and airtime. The list has [2 TB](depot.md). It is made anew when a title opens or ends, and every 6 hours. A title keeps its place until its popularity has changed 1.4 times |
| wanted | Every 10 minutes in range, a tablet looks up the name `..`, whose signed answer names the list. It wants as much of the list's start as fits. It deletes at once what is not listed, and a later chunk of the list when it needs the room |
| filled | It keeps two to eight `Idle` requests open, and never uses cellular. The access point sends them in airtime that no viewer wants. It pulls a chunk that it lacks from the origin, and breaks that off for any relay, staging, repair or release. The look-up of the list [is its pass](depot.md#a-pass-for-the-stock) |
| played | A view begins with a look-up, as any does. A stocked chunk is checked against that manifest when it is read. If it is wrong, the stock of its whole track is deleted and the view fetches as usual |
| placed around | The report of an ended view says roughly how far into the list its tablet's stock reached. The planner gives fewer copies to a chunk that nearly all views had. It counts on none of a title too new to have measured views |

- The list is only in the origin's memory. After a restart of all its nodes, the next one may differ more than usual.

| flag | effect |
| --- | --- |
| `--empty-stocks` | They start empty. So do those of a drill with `--unscaled` or several `--drivers`; the log of the first lacks their filling |
| `sim --stocks-out FILE`, `--stocks-from FILE` | Carry the stocks to another run, by the vehicles' names. The planner goes by how full they are at its start |

## Not built

- A stock of 0.65 GB in a 2 GB tablet: 0.0752 for 0.0755, with as many late. It isn't worth the room in a jam.
- Lending. Tablets that follow one list have nothing to lend each other. An earlier trial's 95 GB of their own and 30 lent gave 0.051, with the
  census's fault, so it may gain again beside the mended one. It needs a dispatcher, and airtime where that is short.
- A list that counts the cost of fetching: it would favour titles that will stay, where releases turn the stock over faster than it fills.

## From empty, on an earlier build

    bench/stocks.sh bin/roadside DIR 4 --aps 64 --titles 8000 --disk-share 0.0075 --seed 2 --ragged=false

Each day begins with a release of 1,500 titles, which take over a third of the views. The mean vehicle drives 10 hours of it.

| after day | written that day: mean, most | the stock is full to | the evening's loss: 2 GB, 128 GB | share of a full stock's gain |
| --- | --- | --- | --- | --- |
| 1 | 34 GB, 110 | 27% | 0.0109, 0.0070 | 73% |
| 2 | 31 GB, 65 | 45% | 0.0178, 0.0140 | 49% |
| 3 | 31 GB, 64 | 52% | 0.0080, 0.0044 | 166% |
| 4 | 30 GB, 59 | 57% | 0.0103, 0.0071 | 78% |

So with such releases a 128 GB tablet's stock never fills, and goes on writing what idle time brings. That is about 100 of its flash's cycles a year.
The last column divides by the gain of fresh plans, so in a town this small it is very rough. Filling at the peak adds 1% to the loss.
The first day's own peak loses 0.0076, against 0.0087 with 2 GB. The table is of an earlier build, whose price of cellular could stick in long runs.

### Beside real tablets

A street drill of 24 access points and 120 vehicles, for 150 s, with chunks of 12 kB. The referee found nothing impossible in any log.

| room, before scaling | simulated: loss, late | drill |
| --- | --- | --- |
| 2 GB | 0.273, 69% | 0.278, 72% |
| 8 GB, empty | 0.268, 68%, and 1,930 chunks stocked | 0.278, 73%, and 2,280 |
| 8 GB, full | 0.153, 41%, and 3,566 chunks played from stock | 0.180, 47%, and 3,575 |
