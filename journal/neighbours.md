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

That was not enough: a drill of 100 points stalled 4.9%, and the whole city 1.1%. So each second of stall in the simulator was put down to a cause, and each suspect was tried by granting the wish for free.
There were three causes, and each showed at one size only. All runs are street cities with the origin down for 300 s. None stalls over 0.01% without the outage.
The rows of a table are one run each, and some differ in the other changes of this page too.

**At 1,000 points the tablet found out too late.** The disks hold the catalogue 7.5 times, so many chunks have no holder in their planned rung. Refused, the tablet asked for that rung again at each
access point, and for another only in the last 10 s. By then it was out of range, where three quarters of the stall was.

| 1,000 points, seed 2, each by itself | stall |
| --- | --- |
| before | 0.82% |
| for free: guides still come | 1.01% |
| for free: every uplink is free | 0.72% |
| for free: the tablet knows that cellular is gone | 0.71% |
| without a guide, count on half or a quarter of the supply | 0.81%, 0.78% |
| without a guide, rescue from 40 s ahead | 0.39% |
| a search that found nobody free is not `no-backhaul` (kept) | 0.74% |
| **step a chunk down when it has no source, and remember it (kept)** | 0.44% |
| the last two together | 0.39% |

I had expected the missing guides to be the cause, and they are none. Beside the step down, the longer rescue gained nothing, and nor did adding 0.7 to 3 to every price, or a search of 1 or 0.5 s.
Letting the smallest rung share a busy uplink took 0.42% to 0.36%, and 2.0% to 1.2% on 200 points. It needs a second kind of request, and was not built.

**At 200 points nobody held the chunk.** Those disks hold the catalogue 1.5 times, and so had no relay copies.

| copies of the whole smallest rung | 200 points: stall, and `viewing_loss` on a usual day | 100 points |
| --- | --- | --- |
| none | 60%, 0.311 | 65%, 0.248 |
| one, on quiet disks | 2.1%, 0.314 | 2.9%, 0.256 |
| two | 0.9%, 0.324 | 2.1%, 0.268 |
| one, on the site that holds most of the lane anyway | 35%, 0.317 | 13%, 0.264 |

The last row looked cheaper, but the same few sites lead every ranking. One copy is kept, where it takes at most a tenth of the disks. That leaves out the 100 points, where it takes a sixth.
A fifth was tried, but that also puts small rungs on the quiet road of `TestSmallRungsGoToCrowdedRoadsAndNotToQuietOnes`, which forbids them.
With one rendition a whole copy did harm: on 1,000 overloaded points the outage stalled 54% in place of 49%, and a usual day 23.7% in place of 22.6%.

**In the whole city a hundred uplinks were swamped.** The step down gained nothing there (1.08% to 1.06%), and the stalls were in the less watched titles. A lane has 2% of a disk whatever its value,
so the first minutes of all titles' smallest rung lie in a few dozen lanes, and each had three holders. With the outage 200 s after a cold start, one uplink in a hundred was asked for 18 times its rate, and the city stalled 19%.
Those lanes now have copies by their value, in 1% of the disks. That took the outage at 600 s from 1.06% to 0.27% (seed 1). Nearly all of what is left is out of range, where only cellular could help.
On 1,000 points it costs 0.002 of `viewing_loss` and gains nothing.

## How many to ask

A drill without faults once broke "a prompt no". It does so whenever its processors are full: 100 points filled four cores, and 1.2% and more of the verdicts took over 0.35 s. Handshakes were 30% of the
access points' time, nearly all of them for asking nine holders. Overload then feeds itself, since a tablet that gives up dials again.

| first round; a second asks the rest of nine | questions a pull | `viewing_loss` | egress |
| --- | --- | --- | --- |
| nine | 6.7 | 0.1721 | 0.099 |
| three | 3.2 | 0.1734 | 0.098 |
| three, and the search begins a round earlier | 3.3 | 0.1721 | 0.100 |
| **so many that all are busy one time in ten (kept)** | 3.5 | 0.1722 | 0.098 |
| one time in four | 3.1 | 0.1732 | 0.098 |

That is a street city of 1,200 points. Beginning earlier is as good, but on a long round trip it keeps the holder waiting until the pull lets go of it. With this and the next change, that town took 2.1 cores in place of all four,
its handshakes 0.35 of a core in place of 0.65, and no request was given up in place of 1,241. Those two drills shared their host with other work.

## Broken admissions

That town also broke 1.4 to 2% of its admissions, with or without neighbours. Over four fifths were withdrawn for a floor. Every step down counted as one.

| on 1,000 points | broken | `viewing_loss` |
| --- | --- | --- |
| before | 0.52% | 0.350 |
| nothing is withdrawn unless that gets the floor in (kept) | 0.49% | 0.350 |
| and room for three or four openings | 0.39%, 0.33% | 0.351, 0.349 |
| or only a bid of 10 withdraws anything | 0.29% | 0.348 |
| or **only a start and the lowest rung are floors (kept)** | 0.15% | 0.343 |
| or nothing is ever withdrawn | 0.04% | 0.344 |

The last row is the simplest, but a crowded town without its origin then stalled 2.8% in place of 0.7%. `verdict_p99_ms` counts a withdrawal from its request, and so jumps from 10 ms to seconds
once withdrawals are 1% of all refusals. Whatever spares refusals can tip it.

## The simulator's uplinks

Stations run side by side, so all that found an uplink free in a step were served, and it was then busy for the sum. That is right on average. But twenty could come in one second, and at the end of one of
the referee's windows their 25 s of bytes put the link over its rate. Stations now draw lots where more than 2 s are asked for in a step. The lots leave the link idle, so that time comes off its next bookings: without that it
was busy 79% of the time where a real one is 86%. The largest burst after a crowded city's cold start fell from 19 s to 12 with lots for 3 s, and its `viewing_loss` went from 0.397 to 0.398.

## What failed

- **Relay copies chosen before the ranking.** They changed the greedy order, and a re-plan could not tell them from other copies. Another day's traffic moved 172 GB in a test that allows 9.
  They are now added after it, only where quiet copies are lacking.
- **A refusal for want of a source as `no-backhaul`.** The tablet then relays nothing from that site for 15 s. It is `not-held`.
- **A release beside one slow site** took up to 1.16 times as long, with or without relay copies: all three of a peer's fills sat on the slow uplink. A test had passed by its choice of site, and
  the new placement tipped it. A slow uplink now serves one fill at a time. Over five choices of site, 1.06 to 1.15 became 1.00 to 1.02 for four, and the fifth is 1.17.

## Not tried

- Resuming TLS sessions. It would spare a drill's processors, but in a city few neighbours are asked twice.
- Weighing the sample by how busy each uplink is, which the origin would have to be told.
- Relay from spare chunks.

## The finer rules that came of this

These hold at be947ec.

For each lane the map has the first six holders of the ranking, and then one from each stretch of it, the stretches growing by half. That is about 20 entries a lane in a city of any size, at 3 or 4 bytes each.

1. Some holders are asked together whether their uplinks are free: more of them while more have been busy. That takes three round trips, so it begins
   before the previous pull ends. If none is free, the rest of nine are asked.
2. The first that says yes sends the chunk. An uplink serves neighbours' viewers ahead of filling. A site that is as fast as the holder has all of it, and a slower one leaves the rest to others, up to 64 at a time.
   The holder names its rate. A faster site gives the rest of its backhaul to its next pulls, up to 16 at once.
3. If none does, the origin sends it. So it does if the deadline leaves no time to ask or for 20 Mbps, and for a view's opening at a site of over 40 Mbps. While the origin is silent or slow, the holders are asked again for 3 s.

The chunk is verified against the origin's hash before any of it is passed on.

| a neighbour | the pull | it is left alone for |
| --- | --- | --- |
| is busy, or lacks the chunk | takes another | |
| can't be reached, falls silent for 0.3 s or four round trips, or hangs up | goes on at another source from the same byte | 10 s |
| gives under half of the backhaul's rate or of the one that it named (less on a [long path](../docs/access-point.md#the-backhaul)), or without the origin an eighth, and under 2.5 Mbps | the same | 1 minute |
| sends wrong bytes | starts again without it | 10 minutes; 1 if several had a part in the chunk |

A pull that has run out of sources or time is withdrawn, and the tablet is told: `backhaul-busy` if the holders were busy, and `not-held` if none is left.

- The origin is down when no node would send a chunk, even if some are running, as when none can read the bucket. It is tested when a request to it is slow or fails, when a tablet comes while there is no stream, and while a relay that only it can supply is queued.
- A relay is admitted only if a neighbour has answered within 1.6 s, and the map names a holder that is not being left alone. Others are refused at once.
- Each question costs a TLS handshake at both ends. That is little for one machine, but it adds up in a drill, where hundreds share one.
