# Neighbours on real links

**The problem.** Real neighbours gave 9 to 15% of the backhauls' bytes, where the simulator said 49%. A holder paced its uploads by their delay, and so took its own downlink's queue, and the asker's,
for its uplink's. Sites with thin uplinks or behind NAT were asked like any other: a disk filled at a quarter of its downlink, and nobody was told why. The rule that was wanted: a neighbour is only ever a saving.

All real runs here shared a machine with a load of 90 to 200 on 32 cores, and the town's emulator called each of them inconclusive for late packets. Each figure is one run unless it says otherwise.

## The choices

| question | chosen | not chosen, and why |
| --- | --- | --- |
| The uplink's rate | A burst of half a second to the origin, which times its middle half. The higher of the last two holds | Uploads' own delay or rate: the fault itself, since the asker's window and both downlinks are in it. Not built |
| Pacing | Open loop, at that rate, less 2% of the downlink for acknowledgements on a thin one | None: an earlier trial gave 40% and a worse picture |
| Who tests the reach | A neighbour, which dials only its own directory's entry for the caller's name, and checks the certificate | The origin: its way to a site is not a neighbour's, and it would dial wherever a site says |
| How a site behind NAT hears of a call | A line to one neighbour, named in the directory | The origin's streams: gone in an outage. UDP: a new port in every firewall. A hash that picks the go-between: no change to the directory, but nobody learns when it is full or down |
| The connection | The holder dials the asker's usual port and says a token, and the two swap parts below TLS | An HTTP upgrade: a second handshake, or a server on a client's TLS. Punching holes between two NATs: not tried |
| Thin uplinks | Not asked while the origin is up. Without it, asked for what they can send in time | Parts of chunks side by side: half of the sites at 2 Mbps are a tenth of all uplinks |
| Fills | The asker drops the feeds that can't help, and the origin's allowance is charged only for the share that could | Naming better feeds at the leader: stored state, and the good half would have to carry everybody |
| Wobbles | The directory changes at a factor of 1.3. No link starts a plan, and the daily one goes out if it frees 5% of the catalogue | Without that last rule a fleet that was upgraded would never move its relay copies, since the miss share doesn't see them |

## In the simulator

`mkcity -street`, seed 2. *Rough* has half of the uplinks at 2 Mbps, and a third of the sites behind NAT. Each row adds to the last. Two runs that should be alike differ by about 0.0004.

| 1,200 sites, 600 s after 600 | loss | rough: loss | egress | from neighbours |
| --- | --- | --- | --- | --- |
| before | 0.0914 | 0.0970 | 0.371 | 27% |
| ask only those that can help, stage by calling back, and relay copies where all can have them | | 0.0922 | 0.389 | 26% |
| and relay by calling back | | 0.0932 | 0.360 | 32% |
| charge two backhauls' round trip to a neighbour, as is real | 0.0950 | | | |
| and begin the search that much earlier | 0.0925 | 0.0945 | 0.355 | 32% |
| and go to the origin if the backhaul is idle while others wait; a lead of 7 round trips | 0.0920 | 0.0939 | 0.363 | 31% |
| and a lead of two rounds of answers (kept) | 0.0917, 0.0920 | 0.0932, 0.0929 | 0.368 | 31% |

So the simulator had been kind by 0.0036, in charging one round trip for two, and the longer lead wins nearly all of that back. With 4,000 sites, 300 s after 500, the third row took the rough loss from 0.1998 to 0.1904,
beside 0.1884 on clean links, and the egress from 0.353 to 0.310, beside 0.254. Cities this small hold much of the catalogue nowhere, so their egress says little.
The whole rough city was run only for 200 s after 400, when views have just begun and the loss is twice the evening's. Neighbours gave 66% there with the fifth row, at a loss of 0.166, and 60% with a lead of 13 round trips and the sixth, at 0.155.
**A whole evening was not run.**

| rough, from `roadside city` | before | after |
| --- | --- | --- |
| 300 sites, the origin down for 200 s: stall | 21% | 0.14% |
| a release on 200 sites: its time, and the origin's part of the bytes | 562 s, 33% | 261 s, 44% |

**New connections.** In that short whole city one holder in a hundred was asked 13 times a second, one in a thousand 26, and the most wanted 45. OpenWrt passes 25, tablets' included. So a holder that is dialled over 10 times
a second asks to be spared. A model of the most wanted then gets about 15. Calls at a go-between are counted, but it can't shed them.

## Real processes

| | from neighbours | loss |
| --- | --- | --- |
| the town of 12 sites, clean, before | 15% | 0.124, and 0.08 on a quiet machine |
| after, with the former downloading side | 39% | 0.152 |
| after, with package `link` under the backhaul | 45% | 0.152 |
| an unscaled drill of 30 sites; its simulation | 39%; 49% | 0.142; 0.074 |

Much else changed between those rows, and the machine's load differed. But the next table shows that **a neighbour still costs a full backhaul a part of its rate**, so the rule is not yet kept.

One site with 20 Mbps asks for four chunks at a time, of three holders, for 20 to 30 s. All links are clean, with 30 ms to the origin. *Busy* holders keep their own downlinks full.

| Mbps | idle holders | busy holders |
| --- | --- | --- |
| from the origin | 18.2 | 17.9 |
| from neighbours | 16.4, 17.0 | 13.9, 14.6 |
| the next pull's sender may be 5, 9 or 14 round trips ahead, in place of 1.5 | 17.1, 16.7, 17.2 | 12.5, 13.4, 12.2 |
| 5, and the link is told the rate | | 13.6 |
| 5, and a floor under the link's window, of 0.15 or 0.3 s | 17.1, 16.3 | 14.5, 15.0 |
| BBR from the first byte: alone; with 5; with both | 17.2; ; 17.1 | 12.7; 14.0; 12.8, 13.6 |
| the next pull is opened a second early | 16.6 | 14.6, 13.5 |

A trace shows where it goes. A chunk's first 500 kB take 0.4 to 1.0 s from a busy holder, 0.3 from the origin, and each later 500 kB take 0.21 from either. No other pull is open then to use the link.
I guessed at the credit, the window and slow start in turn, and none of those cures stands out from the noise here. Only the floor is in, for the reason below. [The diff](neighbours-on-real-links.diff) has them. The simulator charges none of this.

A lone holder with an idle uplink and a busy downlink is judged slow in about one relay of fifteen, in mid-chunk. That cost it a minute, and it then sent 15% of a film. With 3 s, and a minute at the second time,
two runs of nine still sent under two thirds. With a rest that doubles from 3 s, four of sixteen did. I suspected the patience for answers too, and a longer one did not help.
It was the first fault over again: the link's window goes by the round trip, and so shrank for the queue in the holder's downlink. With a floor of 0.25 s under a relay's window, ten runs of ten sent 87 to 100%.

## A repair with no site down

It was seen once with NAT, and came back in one of six drills. A site waited out feeds that it could not dial, while the others finished. The leader gave it up as a straggler with 12 MB to go, as it is meant to, and 20 s later
repaired those copies. The origin now stands in at once for a feed that can't help or has been silent. I first suspected the 45 s after which a site counts as stuck, and then heartbeats in a thin uplink's queue.
One site that could dial nobody did not bring it on: it finished with the rest.
