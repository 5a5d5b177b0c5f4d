# Relay from neighbours

## The problem

The origin sent half of all that was watched, while every uplink was idle. With the origin down, a view stalled at its first chunk that was not by the road.

The uplinks are not as plentiful as they look. Relays need about half of all of them together. And the first measurement, of the pulls in a whole city's plain evening, showed that
the placement was wrong for the job: 45% of the chunks had no copy, and they were 21% of the pulls. The rare ones lay at the busiest sites. Spread evenly over its holders,
demand would have left the median uplink at 0.26 of its rate, and one in a hundred at 3.6.

## Finding a holder

Only the last was built.

| option | why not |
| --- | --- |
| ask the origin for each chunk | It stays on the path, and a view ends with it |
| the whole placement on each access point | 11 to 16 MB for each placement, on a machine of 64 |
| holders in the guide, which the tablet passes on | Bytes over the radio for each title and placement, a change in every request, and nothing for an older tablet |
| a hash ring, apart from the placement | A second mechanism to fill, repair and switch, and no use of the 90 copies that the mean chunk has |
| **a sample of each lane's ranking** | The access point has the track table already, and a chunk's holders are a prefix of the ranking |

**Hashes without the origin.** A track's ID has only 64 bits of its hash, so a track can't be taken from a neighbour on that alone. A hash on the word of a tablet and a holder together would let
two stolen credentials put wrong bytes in spare space. A signed Merkle proof with each request would also save the tracks' bytes, but needs a new signature and 400 bytes for each staged chunk.
The tablet already has a manifest that the origin has signed for, so it sends that, and only while the origin is silent.

**One upload at a time.** The scheduler counts on a pull having the whole backhaul. An uplink shared by three would hold three backhauls at a third. So a holder says no when it is busy, and several are asked at once.

## Trials

Whole city, plain evening, seed 2, scored for 400 s after 1,200. One run each. *Egress* is `origin_egress_load`, of which cellular is 0.05 in every row.
The tablet's policy changed between the two tables.

| with the earlier tablet | late | egress |
| --- | --- | --- |
| origin only, no relay copies | 5.38% | 0.492 |
| 5 holders asked, 4 relay copies | 6.28% | 0.125 |
| and a pull keeps the link until its better has a source; a paused one searches early | 5.55% | 0.126 |
| and 2 of the 5 from the top of the ranking | 5.55% | 0.120 |
| or 9 asked (kept) | 5.56% | 0.109 |

| with today's tablet, 9 asked | late | egress | placement miss |
| --- | --- | --- | --- |
| origin only, no relay copies | 4.01% | 0.499 | 31.7% |
| neighbours, no relay copies | 4.06% | 0.223 | 31.7% |
| 4 relay copies in 5% of the disks (kept) | 4.16% | 0.108 | 32.0% |
| 6 in 7% | 4.20% | 0.089 | 32.0% |

So neighbours cost 0.05 points, and the copies 0.10. The first form cost 0.9 points. Counters showed the backhaul waiting for a source for 3.6% of its busy time:
28% of searches began only when their pull had the link, since it had displaced another or had been paused.

Six copies look like the better bargain, and are two constants in `plan/relayed.go`. They are not in, because the placement that they give one small town puts the simulator's repair
7.8% behind the real holders', where `TestFillingByLanesAgreesWithRealHolders` allows 6%. Three other settings gave -2.5 to 3.9%. Smaller last pieces in the simulator did not close the gap.

Relay copies help a small fleet too. On 1,000 points with all 8,000 titles, six of them took egress from 0.44 to 0.37, for 0.07 points of late.

On the street evening (seed 2, 300 s after 1,200, 4 relay copies), an origin of 40 Gbps gave a `viewing_loss` of 0.0941 and 21.3% late, against 0.0930 and 21.6% with 300 Gbps.

## A view without the origin

A street city of 1,000 points and 667 titles on disks of 100 GB, with all origin nodes down for the 300 s that are scored. Without the outage nothing stalls.

| | stall |
| --- | --- |
| neighbours, and relay copies by value alone | 6.9% |
| and the smallest rung's first three copies ahead of all others | 2.7% |
| and an overdue chunk is no longer left to a cellular link that is silent | 0.17% |

One chunk that nobody holds ends a view, however little it is worth, and the whole catalogue's smallest rung is 17 disks. The last row was a fault in the tablet, which only an outage could show.
I took it for missing copies at first. Popular titles stalled as often as the rest, and that gave it away.

In a drill of 100 points whose disks hold the catalogue 17 times, with the origin down for the last 80 of 120 s, 22.3% were late and 4.9% stalled. The simulator gave 23.3% and 2.9%.
Without the outage both stall under 0.1%. So a town that small does not yet outlive its origin. The cause of its stalls was not looked into.

## What failed

- **Relay copies chosen before the ranking.** They changed the greedy order, and a re-plan could not tell them from other copies. Another day's traffic moved 172 GB in a test that allows 9.
  They are now added after it, only where quiet copies are lacking.
- **A refusal for want of a source as `no-backhaul`.** The tablet then relays nothing from that site for 15 s. It is `not-held`.
- **A release beside one slow site** took up to 1.16 times as long, with or without relay copies: all three of a peer's fills sat on the slow uplink. A test had passed by its choice of site, and
  the new placement tipped it. A slow uplink now serves one fill at a time. Over five choices of site, 1.06 to 1.15 became 1.00 to 1.02 for four, and the fifth is 1.17.

## Not tried

- Asking fewer holders while most are free, or resuming TLS sessions. Either would spare a drill's processors. In that town, asking 3 gave an egress of 0.20 against 0.18.
- Weighing the sample by how busy each uplink is, which the origin would have to be told.
- Relay from spare chunks.
