# Filling from peers

## The problem

A release must end within 1.2 times the backhaul limit, with at most a fifth of its bytes from the
origin. Uplinks are as thin as downlinks, so on average each must be two thirds busy from start to end.
At the start no peer has any of the new titles.

## Who feeds whom

Considered and not built: asking the origin for a holder of each chunk (10,000 look-ups a second in the
city, and it would need to know who has what already), and giving every access point the whole placement
to look in (tens of MB each, on a 64 MB budget).

A chunk's holders are a prefix of its lane's ranking, so anyone further up has, or will have, all that an
access point needs of that lane. That makes a tree for each lane with no bookkeeping, and no two access
points can wait for each other. The first feed is a few places up, so that everyone sends about what it
receives. The second is half way up, so that a chunk reaches 12,000 holders in 14 steps.

## Measurements

A release on 2,000 access points of the Porto roads, with no viewers: 68 TB, and a limit of 13,616 s.

| version | `rollout_s` | from the origin |
| --- | --- | --- |
| first model, lanes in rotation (b8f234a) | 19,044 | 19.9% |
| model corrected, lanes in random order | 15,821 | 17.3% |
| model corrected, lanes nearest the top of their ranking first (4711030) | 15,740 | 17.6% |

The first row looked like a pipeline problem: each step down a tree could wait for its feed to go round
500 lanes. That led to filling first the lanes that many wait for. It was a wrong guess, worth 0.5%. The
rest of the gain came with two changes to the simulator, made together: larger pieces, and a fix to how
it compared progress. It had measured a peer's progress through the whole chain, so a peer that had all of
this link could look as if it lacked its end. The order stayed, since it costs one byte a lane and was
3% quicker in the first link, when no peer has anything.

Working through that showed a fault in the real holder. Refused lanes were retried within 4 s, at their
old priority, so twenty of them could use up all its requests. A refused lane now waits for the others.

A drill later showed one chunk holding up a link for 45 s in a town with a dark access point. The likely
cause was a time-out for each dark feed in turn. One slow failure now counts as a refusal by all.

## Counting bytes

The holder first refused any fill that didn't fit by its own ledger, which counts each chunk as its
track's mean. With sizes that vary by a quarter, 2 of 20 real access points stalled one chunk short. The
disk now decides for required copies. The ledger only keeps filling ahead out of their way.

## What the simulator stands in for

12,000 real holders would need about 15 GB for their bit sets alone. So a simulated access point counts
bytes for each lane, and takes them from the real feeds over shared uplinks. It assumes that bytes filled
ahead are the ones that the next link wants, and it finds damaged chunks at once. The desks, the leader
and the planner are the real ones.

Nothing held that twin to the holder. Running real holders in its place would share all the logic, but not at the city's size. So a test now runs both under one origin, in a town of 100.
Its first run agreed within 5% on time, and not on the origin's part: 17.8% against the holders' 24.3% in a release, and 9.1% against 13.9% in a repair. The twin asked 21 feeds
before it turned to the origin, and the holder 6. With 21 the holder took 17.2%. Both now use one `Ration`, and agree within about a point.

That put the simulator's town of 200 at 20.4%, over the target of a fifth, where the product had been all along.

| refusals before a pause | allowance | lent at the start | town of 200 | whole city | its `rollout_s` |
| --- | --- | --- | --- | --- | --- |
| 6 | 0.17 | a quarter | 20.4% | | |
| 6 | 0.15 | a quarter | 19.0% | | |
| 9 | 0.17 | a quarter | 18.9% | | |
| 6 | 0.17 | a tenth | 18.4% | 17.9% | 19,709 |
| 9 (kept) | 0.19 | a tenth | 18.2% | 18.5% | 19,234 |

Nine costs more handshakes, which matters only in a drill. We did not measure how many.

## A handshake for each peer asked

A drill of 1,000 access points spent much of its processor time on TLS handshakes while filling. A
title's consecutive chunks lie in different lanes, so a fill goes round all its feeds in turn, and
there are more of those than the 24 connections that are kept.

Keeping each peer's TLS session instead (f94f08f) cut a request on a new connection from 1.0-1.6 ms
of processor time, both ends together, to 0.6-1.0 ms (three alternate runs on a busy machine; in one
it gained nothing). It was removed. A real chunk takes 1.2 s of a backhaul, so its handshake is a
thousandth of a core, while memory is the target that an access point misses. The cost shows only when
a thousand of them share a machine.

Counting requests later showed that the question was wrong. In a drill's release, ten requests to peers in
eleven were refusals, since a lane there has about one chunk for each access point. Drills of 100 points,
90 s, two at a time on five cores:

| change | access points' cores | refusals a second, each | filled |
| --- | --- | --- | --- |
| none | 0.93 | 2.8 | 35 MB |
| lanes filled ahead rest eight times as long | 1.00 | 2.9 | 38 MB |
| TLS sessions kept | 0.98 | 3.4 | 46 MB |
| the pause after a run of refusals doubles, up to 3 s | 0.79 | 1.9 | 40 MB |
| none, on later code (two runs) | 1.34, 1.18 | 3.3 | 52, 54 MB |
| the holder is asked every 250 ms, not 100 | 1.30, 1.13 | 3.3 | 54, 53 MB |
| that, and the doubling pause | 1.02, 0.97 | 2.0 | 54, 54 MB |

Only the doubling pause was kept; the others were never committed. Its price is that the origin sent 39% of
these first 90 s, not 37%.

A drill at peak could not be made cheaper. Tablets' probes for a sign of life are two thirds of an access
point's requests, but sending them after 400 ms and not 250 changed nothing (1.13 cores against 1.11). The profile is
flat: the largest parts are the Go scheduler and its monitor waking up, and system calls.

## With viewers

A release then took 1.29 times its limit. [release.md](release.md) goes on from there.
