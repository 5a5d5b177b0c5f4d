# Backhauls with a real round trip

## The problem

All our links had been shaped by rate alone, with a round trip near zero, or simulated as fluids. Over a real delay:

- At 20 Mbps and 150 ms, the gauge took TCP's slow start for the link's rate, and withdrew the relay. A first chunk took over 10 s, and a plain download 2.4.
- When the round trip grew from 10 to 150 ms, fills fell to 7 Mbps of 19. The window went by the kernel's least round trip of five minutes.
- A cellular gap ended a get, and its bytes were thrown away and paid for again.
- In the simulator, sites with 40 Mbps idled while bids waited. They ran one pull at a time, and their neighbours have 20.

The roofline is one plain TCP connection that brings as many bytes. It pays for one slow start. We pay for one each chunk, since a relay
from a neighbour is a new connection, and a kept one starts again after a pause. At 100 Mbps and 250 ms the path holds a whole chunk, and a pull
takes about 12 round trips. So it takes a dozen pulls at once to fill that link, however the window is set.

`bench/backhaul.sh` measures this over `delayline`, with CUBIC. The figures below are single runs of 15 to 30 s of the link, on three cores
of a machine whose load was about 100. The line's jitter there ends CUBIC's slow start early, so they differ by about a tenth from run to run.

## What was tried for pulls

| design | 20 Mbps, 60 ms: origin, neighbours | 20 Mbps, 250 ms | 100 Mbps, 250 ms: origin |
| --- | --- | --- | --- |
| a plain download | 19.1 | 18.3 | 72 |
| one pull at a time, as before | 17.4, 16.0 | did not end in a minute | did not end in 42 s |
| 1. Open the next pulls early, let each take its slow start without a grant, and measure only after that | 15.7, 14.4 | 10.1, 7.6 | did not end |
| 2. Measure only a congested link. Let the open pulls use an uncongested one, and open more when a connection is slow | 15.6, no figure | did not end in 27 s | 71 |
| 3. As 2, for any pull with a source. A burst's queue is no congestion, and the link saves up two round trips | 17.3, about 17 | 16.0, no figure | |
| 4. As 3, but open no more while the link is nearly full, and keep the least round trip for 20 s | 16.5, 14.8 | 16.1, 13.6 | |
| 5. **As 4, with fixed windows up to 266 kB, and a second saved up** | 17.6, 16.4 | 15.9, 12.0 | |
| 6. As 5, with no more pulls than end within a lead | no figure, 13.7 | 15.5, no figure | |

The wrong guess was the first: that slow start has a known length, after which a connection has the link's rate. CUBIC leaves slow start at the first sign of a queue,
and then creeps. One connection sat at 2 Mbps of 20 for ten seconds. The gauge believed it, the window shrank with the gauge, and so it stayed.
A connection is a source of unknown speed. Only a queue or a loss shows that the link is the limit.

Design 3 moved the most from neighbours, but ran five pulls at 3 Mbps each, and one took 25 s. That is no use to a deadline, so 4 gives some rate for order.
Paths that hold under 100 kB keep the old rules. That includes the usual 20 Mbps at 30 ms, where a slow start is a few percent of a chunk.

### Pulls that share a full link

A trace of each open pull, twice a second, showed where the rest went:

- While TCP mends a loss, a reader gets nothing and then a burst. The gauge took the first for the link's rate, fell to 12 Mbps of 20, and so fewer pulls were opened.
- A pull that paused for another lost its speed, and crawled at 2 Mbps from then on.
- A new pull was expected to have the whole link at once, so the next opened late.
- Holders hung up on pulls that had shared the link for 11 s. One slow stint had a sound neighbour shunned for a minute, so at 60 ms the origin sent 13 to 21 of 25 chunks.
- The last one or two connections crawled on an idle link for up to 8 s.

These are Mbps of 20, each the mean of so many runs. Up to 24 ran side by side on three cores, and equal runs differ by up to 3. Most had 12 neighbours.

| change | 250 ms: origin | neighbours | 60 ms: origin | neighbours |
| --- | --- | --- | --- | --- |
| none | 15.5 (5) | 12.5 (2) | 17.7 (2) | 16.9 (1) |
| a. Only losses that last lower the gauge | 15.8 (3) | | | |
| b. Expect less of a new pull, and ask less of its holder | 15.3 (3) | 14.3 (1) | 17.8 (1) | 16.9 (1) |
| a and b | 16.6 (3) | 14.8 (1) | 17.6 (1) | 16.9 (1) |
| c. Those, and no pull gives way | 16.1 (8) | 15.8 (1) | 18.4 (1) | 18.1 (1) |
| d. As c, but they give way to fills, and to a pull with under 4 s of slack | 15.8 (7) | 15.0 (2) | 18.4 (2) | 18.2 (2) |
| d, with smaller windows while they share | 15.6 (5) | | | |
| d, with a new connection for one that crawls on an idle link | 16.3 (5) | | | |
| d with both | 16.7 (5) | 14.2 (1) | | |
| **That, with new connections only to the origin, and 2 s before a source is slow** | 17.0 (3) | 15.7 (1) | 18.1 (3) | 18.4 (1) |

In the last row the origin sent 4 of the 25 chunks at 60 ms, and 10 at 250. I chose d over c, which would let staging slow a viewer's urgent chunk.
Telling the scheduler of only 0.6 of each pull's rate kept the link as full, but with ten pulls at 2 Mbps each. Connecting anew whenever that looked quicker, and not only on an idle link, gained nothing.

### One window for all

A trace at 5 Mbps and 250 ms had four pulls open, each with its fixed part of the path. Together they overflowed the queue, and the one with the grant lost most often and crawled at 0.4 Mbps.
A buffer can't shrink in mid-request, but `TCP_WINDOW_CLAMP` can. So the open pulls now divide 1.2 windows among them, anew at each piece. These are Mbps at 250 ms, with 12 neighbours, where a plain download gets 4.7 and 18.5.

| | 5 Mbps: origin | neighbours | 20 Mbps: origin | neighbours |
| --- | --- | --- | --- | --- |
| fixed parts | 4.3, 4.4 | 3.7, 3.7, 4.1 | 17.5, 17.5 | 14.9, 15.0, 16.7 |
| credit the gauge with more of the other pulls' bytes | | 3.8, 3.9, 4.2 | | 14.8, 15.2, 15.3 |
| that, and connect anew to a neighbour that crawls | | 3.4, 3.6, 4.2 | | 15.0, 15.1, 16.0 |
| about 1.45 windows in all | 4.5 | 4.2, 4.3 | 18.1 | 16.2, 16.5 |
| **1.2 windows in all** | 4.5, 4.5 | 4.3, 4.4 | 18.0, 18.2 | 16.0, 16.1, 16.4, 16.7 |
| that, and connect anew to a neighbour | | 3.1, 4.3 | | 16.4, 16.5, 16.7, 16.9 |

My first guess was the gauge, which had fallen to 3.2 Mbps. That was only an effect. At 100 Mbps the origin's pulls went from 77 to 83, and at 10 and 60 ms nothing changed.

## The window

- `SO_RCVBUF` is capped at 212,992 bytes on most kernels, and turns their own tuning off. Larger windows now go back to that tuning, by `SO_BUF_LOCK`.
  The cap is a constant, so a machine with a higher one behaves the same. An upload's send buffer, which was sized for the radio, is freed too.
- `TCP_WINDOW_CLAMP` alone was not built: it bounds what is in flight, but not what a paused reader lets pile up.
- Sizing by the present round trip was not built. That includes our own queue, so on a slow link each step adds 25 ms.
- Nor was a pause that drains the queue. The socket's buffer would swallow a short one.
- So a longer round trip is tried, and taken back if it only adds delay. With one slow period as the trigger and one as the test, the case of a growing trip
  gave 10.2 Mbps. With the rest of design 5 but for its last step, it gave 14.2, against a plain download's 18.8. Design 5 itself gave 10.1 twice, and why it is lower was not traced.

The uplink had the same fault: a longer path looked like its own queue, and cut it to a tenth. A delay that outlasts 3 s at that floor is now the path's.

## Several pulls in the scheduler

A holder names its rate, and the scheduler gives the rest of the link to the next pulls. It opens one more whenever those that are open would run dry before a new one could send.
With equal sites and whole chunks that is the old rule.

| a street evening of 200 sites, seed 1 | loss | late | cellular |
| --- | --- | --- | --- |
| all at 20 Mbps, before | 0.0950 | 24.9% | 0.0228 |
| after, with the cellular pieces below | 0.0943 | 24.8% | 0.0228 |
| the busiest fifth at 40 Mbps, before | 0.0398 | 11.3% | 0.0156 |
| after | 0.0347 | 9.8% | 0.0147 |

The whole city, the rush, the power cut and the release were not run again.

## Processor time

Reads were 8 kB with a timer each, and the kernel woke the process for every packet. Pieces are now 15 ms of the link, and `SO_RCVLOWAT` wakes the reader once for each.
At 20 Mbps and 60 ms, a filled megabyte went from 35 ms to 13, and a relayed one from 40 to 16. That includes the runtime's settings in package `thrift`, which were not measured apart.

## Cellular

Any cut get that makes a chunk's piece longer is kept, on either link. With 4 s of signal in every 18, a chunk of 3 MB came in 20 s for 3.0 MB, as a plain download did.

## The rules as they stood

[Two budgets](backhaul-sending.md) have replaced the windows, the soundings and the rules for long paths.

| what | how |
| --- | --- |
| The rate | Measured from what viewers' pulls get, twice a second. It is never taken for more than `--backhaul-mbps`. One slow source among sound ones does not lower it. While a slow source leaves most of the link idle, fills may have half |
| Admission | Counts on the measured rate less a margin: 3% on a steady link, and up to 60% on one that is unsteady, or has not been measured for a quarter of an hour |
| Downloads | Each connection's receive window is about one round trip and 25 ms of the link. Above 266 kB it is left to the kernel's tuning |
| The round trip | TCP's handshakes measure it. While a delay stands above it, fills are held until the link is quiet, and one more is made. That is every 10 to 30 s, the rarer the longer the path. Pulls are held only if they fall short, for up to 1 s |
| A long path | One that holds over 100 kB, as 20 Mbps do beyond 40 ms. TCP takes seconds to fill it, so a shortfall lowers the rate only if a queue or lasting losses come with it. Otherwise more pulls or fills run, up to 16 of each. Open pulls share the link and one window, unless one has under 4 s of slack or fills have a part. One from the origin that crawls on an idle link connects anew. |
| Uploads to peers | A neighbour's viewers go before fills. All slow down when they add 50 ms to a round trip, to a tenth of the configured rate at the least. A delay that outlasts that is taken for the path's |
| Fill and repair | Get what viewers leave, and at least a floor of 1.5 to 10% of the link. Fill that has had more pauses for viewers, for up to 10 s. It also pauses for a view's first chunk, and makes that up later |

Round trips are read from the kernel on Linux. Elsewhere `--backhaul-rtt` holds, and uploads keep the configured rate. Before Linux 5.15, a buffer that was once fixed can't go back
to the kernel's tuning, which limits uploads and downloads on long paths.

| fault | what the access point does |
| --- | --- |
| an origin node fails during a pull | Goes on at another from the same byte, after 0.3 to 0.7 s |
| backhaul slower than configured | Measures it within seconds, and withdraws the relays that no longer fit. The next pull finds a recovered link; without any, the estimate returns within minutes |

## What is left

- At 20 Mbps and 250 ms, fills get 0.80 to 0.94 of a plain download, and relays from 12 neighbours 0.88. [The grid](../docs/performance/access-point.md#the-backhaul) lacks neighbours at 100 Mbps.
  Each neighbour of the benchmark stores the whole film, which took 5 GB a run until it was cut to 25 chunks. They should share it out.
- Neighbours over a long round trip. Connections that are kept for a few chunks would spare most slow starts.
- The simulator has no slow start, and runs three fills at any rate.
- Admission charges each queued pull a round trip, although they overlap.
- The drills' links have no real round trip, so none of them runs the rules for long paths.

## A round trip that grows

The trials underestimated it. `TestTheWindowFollowsAPathThatHasGrownLonger` asks for the whole new round trip, 150 ms, within 30 s. It failed once in three runs on a busy machine. Of 60 runs at once under `-race`, 10 had not reached it after 9 s. The six that were read stood at 90 to 149 ms, and each showed a queue at times, so the fills had the link full. What a lone download then gets was not measured.

The likely cause: a trial takes a period's least round trip, which the kernel's smoothing still holds down, and no new trial begins while the fills together reach their pace. A model that left out the gauge settled at 61 ms. Two more may add to it: any connection whose smoothing lags can lower the estimate, and a trial that is taken back blocks others for 20 s, as happened in one of the six.

Halving the test's bound made 40 of 40 runs pass. A second reader refused that, since the product is at fault, so the bound stands. Raising the estimate at a trial's end was not built, since it may take our own queue for the path.

Trials are gone. **Only a handshake sets the round trip, and only one that met no queue of ours raises it.** The kernel times it, so a busy program adds nothing, and none is quicker than the path.
A link is first in, first out. So if none of our bytes came in the second half of a handshake, it had not waited behind them. To bring that about, a *sounding* holds the downloads. The smoothed figure only says when.

| 60 runs at once on three cores, under `-race` | passed |
| --- | --- |
| hold the readers, and make up to 8 handshakes in 3 s | 20 |
| count only data as our bytes. A sender probes a shut window, which I had taken for the cause | 23 |
| hold new fills too, wait up to 10 s for 20 ms of quiet, and don't charge what came meanwhile | 60, some at their third sounding |
| after a handshake that was not alone, wait for a whole round trip of quiet | 60 |

The sockets' buffers do swallow a short pause, as I had feared: up to 16 of them, of 426 kB or more. But the link is busy while they fill, so a long hold costs no more than a short one, if those bytes are then read for free.
When the round trip has more than doubled, the gauge starts afresh, since it has been measuring our windows. The case of a growing trip went from 10.1 Mbps to 18.5, of a plain download's 18.9.

A sounding idles a link of 60 ms for 0.1 to 0.2 s. At 250 ms, one at the very start cut 30 s of fills from 17.3 Mbps to 15.0. So a new connection's handshake now vouches for 100 round trips, and a sounding that finds no change for 400. That gave 16.4, each as the mean of three runs. The model then showed our queue hiding a path that had shrunk, for over 40 s. So no rest is longer than 30 s.

Timing the origin's answers would need no new connection, but a busy origin or router would then pass for a long path. Pulls that get nine tenths of their pace are never held, though their window keeps 25 ms of queue.
The upper bound is tested on the model alone: on a busy machine the delay line's own jitter gave handshakes of up to 1.2 s.

`TestThePathFollowsItsRoundTripButNotOurOwnQueue` keeps its bounds and times, on a model that now has the kernel's smoothing and handshakes. The known-issue test became `TestFillsThatKeepTheLinkFullDoNotHideItsRoundTrip`, with an upper bound too.

## Each rate and round trip

These are single runs of `bench/backhaul.sh`, as shares of a plain download. Those of 5 and 20 Mbps at 250 ms moved 60 s of the link, and the others 15 to 30.

| Mbps, round trip | plain, Mbps | fills | relays from the origin | from neighbours | processor ms for a filled MB |
| --- | --- | --- | --- | --- | --- |
| 5, 60 ms | 4.8 | not measured | 0.95 | 0.91 | |
| 5, 250 ms | 4.7 | 0.98 | 0.94 | 0.90 | 34 |
| 20, 10 ms | 19.3 | 0.99 | 0.97 | 0.96 | 14 |
| 20, 60 ms | 19.1 | 0.92 to 0.99 | 0.96 | 0.97 | 15 |
| 20, 250 ms | 18.8 | **0.86** | 0.98 | 0.92, or **0.88** from 12 | 14 |
| 100, 10 ms | 96.0 | 0.99 | 0.99 | not measured | 9 |
| 100, 60 ms | 92.8 | 0.96 | 0.98 | not measured | 9 |
| 100, 250 ms | 76.5 | 1.03 | 1.08 | not measured | 9 |
