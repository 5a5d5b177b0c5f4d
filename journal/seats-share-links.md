# Seats share a vehicle's links

## The problem

One daemon for forty players stalled, started slowly and spent more cellular than forty daemons on the same radio and modem.
With real processes, a radio of 150 Mbps and a modem of 12, each player had a film of its own at 1.5 or 0.75 Mbps. These are single runs on a busy machine.

| | stalled | slowest start | cellular | chunks in the last resort |
| --- | --- | --- | --- | --- |
| 40 parked, 40 daemons | 0.12% | 1.5 s | 13 MB | 2 of 800 |
| one daemon, before | 0.24% | 8.0 s | 25 MB | 306 |
| one daemon, now | 0 | 0.3 s | 1 MB | 0 |
| 24 with gaps, 24 daemons | 0 | 1.3 s | 5 MB | 0 of 480 |
| one daemon, before | 0.38% | 2.2 s | 43 MB | 95 |
| one daemon, now | 0 | 0.2 s | 0 MB | 0 |

The daemon then took 104 MB at most, and 136 with forty players of 6 Mbps at ten short films. The 24 did as well beside a site of the last release.

Earlier trials had raised the eight views that read ahead and the site's 12 requests, to no avail. The code showed why: each view acted as if it had the tablet to itself, and several rules for one passenger did harm with many.

- Each new view restarted all others, to divide the disk anew. That cancelled their gets, and made each one's next chunk a start again, with a hello and a guide. Forty starts made up to 780 restarts.
- Each new view stopped all older ones that had no request open, as if the passenger had changed the film.
- Each view kept five requests open. A site admits 12 and a connection carries 32 calls, so most were refused or waited, a start as much as a chunk that was ten minutes off.
- Each view planned its rungs for the whole radio, and so ran short and fell to its floors.
- Each view had a cellular get of its own, and took its share of the modem for the modem's rate. That is what chose the last resort.

## What was built

`fetch.Trip` has a scheduler, which the simulator runs too. Views still step by themselves. One that finds no place on a link leaves a claim, and `Trip.Called` names the view whose turn has come.
[The manual](../docs/vehicle.md#sharing-the-links) has the rules. Restarts for room, and the stopping of older views, are gone.

The line is kept in the box, and not at the site. A site sends one chunk at a time to a tablet, so a larger quota would bring no bytes, and would need a new protocol for the 32 calls.
It also means that an older site serves a box, and that naming many seats wins no airtime.

## What each rule gains

The viewing loss in four small streets: `roadside city DIR --street --aps 40 --warmup 300 --scored 400 --titles 2000 --disk-share 0.02`, with the vehicles and seats below, and one run each.
The first has `--disk-share 0.1`. The seeds are 6, 5, 1 and 8. Forty seats need more than these links have, even in the lowest rung.

| | 15 of 4 seats | 30 of 8 | 10 of 20 | 4 of 40 | stalled, with 40 |
| --- | --- | --- | --- | --- | --- |
| no scheduler | 0.006 | 0.499 | 1.286 | 2.347 | 45% |
| **all rules** | 0.004 | 0.319 | 0.654 | 0.972 | 2.4% |
| without turns at the radio | 0.009 | 0.456 | 0.816 | 1.391 | 14% |
| without sharing the road's supply | 0.003 | 0.347 | 0.913 | 1.351 | 12% |
| without rungs by the modem's contenders | 0.004 | 0.311 | 0.654 | 1.084 | 5.0% |
| without turns at the modem | 0.003 | 0.315 | 0.655 | 0.984 | 2.6% |
| without sharing a film's chunks | 0.004 | 0.318 | 0.662 | 1.010 | 2.7% |
| without a new plan as the box fills | 0.004 | 0.315 | 0.658 | 0.976 | 2.4% |
| without telling the site of the seats | 0.004 | 0.327 | 0.654 | 0.979 | 2.4% |
| without the limit on a seat's use | 0.004 | 0.318 | 0.653 | 0.972 | 2.4% |

Differences under 0.01 are probably noise. The last four rules are for cases that these streets hardly have, and cost nothing here. Forty seats at one film take 15 MB by radio, where forty daemons take 615.
Turns at the modem show in the slowest starts with 40 seats: 9.1 s, for 12.9 s. The one fitted figure, 0.3 of a rival, was chosen on these same streets.

A street of 60 sites and 300 lone tablets gives the same figures as before, to the last digit.

## Wrong guesses

- **Dividing the road's supply by the number of playbacks** is the obvious rule, and lost 0.028, 0.56 and 0.86 in the first three streets: worse than no scheduler in two. A view's chance of running short is fitted to one view's luck,
  and is about even where supply just meets need. Among many that luck evens out, so all stepped down while the links stood idle. Counting each other playback as 0, 0.25 and 0.5 of a rival gave 0.89, 0.64 and 0.72 with 20 seats.
  The square root of their number gave 0.61 there, but stalled 12% with 40 seats, against 3.8%.
- **Counting each of a box's requests as a bidder** at the site changed nothing with 20 seats, and lost 0.006 with 4 and 8. It was taken out.
- **Five requests at one bid**, for three, gained nothing.
- **Asking for the next cellular chunk one round trip before the last should end** kept a low guess at the rate true: the link idled, was measured at 60%, and twelve seats played the last resort.
  Asking sooner made small chunks run in step and end together. So gets are now spaced, and the rate is measured over all of them together.
- **The first two passengers** of 24 ran out in the first gap and bought 7 MB. They had planned while alone, and their low bids lost to everybody's for 15 s. A view now plans again when the box has filled by a quarter.
- **A wild seat with twenty views** stalled nobody, but four honest passengers got 69 of 80 chunks as the last resort, since they counted its views as rivals. Another seat now counts for two at most, which is all that it can take.
- **Turns once went round for ever.** A view that was called had lost its claim, so its rival was no longer over its allowance, and beat it. A view now counts as a rival before it asks.

## What is left

- With the modem alone and near its limit, a box is more careful than separate daemons. Twelve seats in virtual time had 68 of 240 chunks as the last resort and no stall, where twelve daemons had 26, and stalled 2.4 s.
  Forty seats in a gap do the same, by [the benchmark](../docs/vehicle.md#sharing-the-links). Each view takes the modem to be divided evenly, where an order by deadline could fit more of the lowest rung. That was not tried.
- A box is seldom refused, so the few requests that a site withdraws set `verdict_p99_ms`, which is 5 to 10 s in these streets. A request for a chunk that is far off is withdrawn late, and no player waits for it.
- A box may stage only as much as one tablet.
