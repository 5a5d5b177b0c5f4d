# Filling a link that loses packets

## The problem

A trial gave the product and plain TCP the same emulated radio of 150 Mbps. With the usual CUBIC, a site sent a third of what TCP could at 0.1% loss, and under a tenth at 1%. When the round trip rose from 2 to 100 ms
it sent a hundredth, since its window went by the shortest round trip and shrank with the rate that it had itself caused. [A town](rough-links.md) on such links lost 0.52 of its viewing.
The backhaul had windows of its own, with the same faults. One mechanism was to replace them all.

## The candidates

[One small program](sending-candidates.diff) sent bulk by each, with TLS, and asked a question every 25 ms on a connection or stream of its own. These are single runs of 12 s on a busy machine, in Mbps. "Street" loses 0.3%,
and its round trip jumps between 5 and 60 ms. Processor times are the sender's, on the clean link. 32 bits ran without AES instructions, and a quarter of a core there allows 14 ms a MB at 140 Mbps.

| | clean | 1% loss | trip rises | jitter of 80 ms | street | a question's p99 when clean, ms | ms a MB: 64 bits, 32 bits |
| --- | --- | --- | --- | --- | --- | --- | --- |
| one CUBIC | 141 | **12** | 67 | 119 | **11** | **112** | 1.4, 12.3 |
| eight CUBIC | 141 | 86 | 119 | 138 | 74 | **116** | 1.5, 12.7 |
| one BBR, with a low-water mark and no window of ours | 138 | 138 | **5** | 73 | 83 | 41 | 1.4, 13.0 |
| four BBR | 139 | 139 | **17** | 107 | 113 | 42 | 1.4, 13.2 |
| QUIC by quic-go 0.67, with wide windows | 141 | **15** | **11** | **30** | **12** | 56 | **14.7, 21.5** |

- QUIC takes each loss for congestion just as CUBIC does, and costs ten times the processor. The emulator's device has no segmentation offload, which hurts it more than TCP. It lost too clearly to tune.
- No kernel algorithm wins everywhere, and a kernel may have only CUBIC. So there have to be several connections.
- Several CUBIC connections fill any queue. So there has to be a window of our own as well, over all of them.
- Ranged requests on several connections were weighed and not built. Each takes a handshake of a router, and they would help neither publishing nor any other long answer.

## What was built

Package `link` is a connection under TLS, so nothing above it changes. [The protocol](../docs/protocol.md#lanes) has its records.

| part | rule |
| --- | --- |
| Window | What is written and has not arrived is kept to a round trip and about 30 ms of the path. Packets behind a lost one count as arrived |
| The path's round trip | Timed on bytes that can have met no queue of ours: the first after a pause, and those of a dip. Dips come every 4 s by the wall clock, more rarely on long paths, and once in between if a queue won't shrink |
| Jitter | Gaps in arrivals that are made up, while the round trip varies, add up to 70 ms to the window |
| Congestion control | The kernel's, until a packet is lost that met no queue. Then BBR, unless the path has become twice as long as that connection's shortest round trip |
| Lanes | Added while TCP's own window holds bytes back from a path with no queue, up to 16. Each piece names the next lane, so the reader needs no thread and no buffer for them |
| Aside | After a loss, a question and its verdict also go by a connection that carries nothing else |
| A more urgent chunk | The site picks each piece when the window has room, as before. So it waits behind one window at most |

## What each part gains

| Mbps at 1% loss | one tablet | five |
| --- | --- | --- |
| before | 11 | 15 |
| window and BBR, no lanes: a tablet of release 5 at a new site (one run) | 135 | not measured |
| window and lanes, no BBR | 130 | 125 |
| all | 137 | 131 |

The steps below are one to four runs each, on a machine whose load was over 100. Equal runs differ by up to 0.1.

| change | gain |
| --- | --- |
| A lane that waits for its turn gets a high `SO_RCVLOWAT`. Linux otherwise takes unread bytes for a slow reader, and delays its acknowledgements | 16 CUBIC lanes at 1% loss: 77 to 123 Mbps |
| No BBR on a connection whose shortest round trip is stale, no more written to a lane than it can soon send, and all lanes at once on a long path | the rising trip: 0.64 to 0.87 of plain TCP |
| BBR only for losses that met no queue, pieces of 15 ms, and jitter only where the round trip varies | the same, with questions beside it: 0.57 to 0.86 |
| Pacing. After a pause a window of 3 MB overflowed the queue, two chunks then ended together, and the tablet had none asked for. With it, rarer dips on a long path | the same: 0.65 to 0.90 |
| The tablet begins no wait for a batch of packets while it is owed a verdict | clean p99: 103 to 78 ms |
| Questions go by the aside too, and the queue is aimed at 15 ms once there is one | p99 at 1% loss: about 115 to 62 and 74 ms |
| The lowest round trip of a round counts, while the rate is short of what the scheduler expects | jitter: the worst of four runs from 0.68 to 0.87 |

## What failed

- **A second packet behind each question**, to show TCP a loss at once. It doubles the packets that can be lost, and the news still waits in the queue. p99 stayed over 100 ms. The aside replaced it.
- **Small writes that never change lanes.** A site that expects little of a tablet cuts small pieces, and put 1.2 MB on one lane.
- **Dips that each link times for itself.** Four windows in one queue each took the others' bytes for the path, and a model's queue grew to 1.9 s. Dips by the wall clock alone gave 1.2 s. Deep dips, one dip out of turn at most, and steering
  by half of the error in the round trip, not by each round's rate, brought the longest queue to between 0.2 and 0.3 s. That is bounded, but not short.
- **Trusting the kernel's mean round trip.** At 0.5 Mbps it lags by half a second. The window grew meanwhile, a dip of 8 kB was itself a queue, and verdicts took over 0.9 s: 3 of 14 small drills failed. A dip now goes down to one packet,
  and where packets are few their rate bounds the window. Then 28 of 28 passed. At first that bound also hit the round after a fade, and took that row from 0.95 to 0.85. It also held a jittery start back for a second, so it now leaves 0.15 s.
- I expected send buffers to grow by themselves. They grow only after a write has waited, which holds up all lanes for a round trip.

## How many tablets at once

A flag used to say so. The scheduler now compares what one tablet gets just before and after the number of sends changes, which leaves its signal out. A busy radio never changes that number, so for 0.35 s at a time
it tries one more, or half as many, at pauses that grow to 10 s. In a model with signals that vary by half from moment to moment, guesses of 1, 2.5 and 6 came within 7% of a real 1, 2, 2.5 and 4 in two minutes.
Trying one fewer was too slow: from 6 it had reached only 1.2 of 1. No real radio with several streams has been tried. The simulator's radio is what it is said to be, so it doesn't measure.

## Where it stands

Shares of the better of one BBR connection and eight CUBIC ones, as medians of three. Without BBR they are shares of the eight. Single runs of the fades, the rising trip and the jitter were as low as 0.79, 0.80 and 0.83.

| radio | before | now | without BBR | verdict p99, ms, with 40 more questions a second |
| --- | --- | --- | --- | --- |
| clean | 0.98 | 0.97 | | 60, 61 |
| losing 0.1% | 0.33 | 0.97 | 0.97 | |
| losing 1% | 0.09 | 0.99 | 1.51 | 62, 71 |
| fades of 100 ms | 0.91 | 0.90 | 0.99 | about 300 |
| 15 to 150 Mbps and back | 0.99 | 0.99 | | 76 |
| the round trip rises to 100 ms | 0.01 | 0.89 | | |
| jitter of 80 ms | 0.45 | 0.86 | | about 240 |
| five tablets, losing 1% | 0.10 | 0.94 | 0.89 | **98, 151** |
| a slow disk | 0.88 | 0.97 | | |

`bench/router.sh`, once: 25 tablets took 4.2 ms a MB, where 3.0 had been measured on another day. 250 on a quarter of a core got 148 Mbps, with a p99 of 44 ms. In 32 bits a MB took 15.6 ms.

The rough town lost 0.24 with the radio's part alone, and 0.18 with the backhaul's too. Both are one seed, and the emulator was late with 0.8 to 0.9% of their packets, which makes them too gloomy. Two runs in which it was late with 4% and 12% lost 0.25 and 0.34. The clean town lost 0.080, as before, though neighbours gave 46% for 10%. Where the rest is lost was not found.

## Measured again

[The manual](../docs/performance/access-point.md) has all rows at ec5458b7. With five tablets at 1% loss, the verdicts' p99 was 62 to 98 ms in five runs, with no change to the code, so the 151 above was probably the busy machine's.
Fades of 100 ms, and round trips of 90 to 100 ms, can't give 100 ms. Nothing was tried for the further 100 to 200 ms that they take.

A router's processor time is higher than the manual had it before this sending: 4.7 ms a MB for 3.0, while nginx took 2.8 for 2.5. Where the processor is the limit, that shows. 570 tablets on a tenth of a core got 53 to 102 Mbps for 111,
and 125 for 143 on a quarter with a release, whose peak memory went from 56 MB to 63 and 64. The two programs were not run in turn, and the cause was not looked for.
[Keeping pulls](far-relays.md) does not explain the memory: b689bdcf, which keeps none, took 66 MB in one run, and sent 130 Mbps. In 32 bits from the disk, three runs got 100 to 102 Mbps where [one had got 127](one-pass.md#results).

## What is left

- Where several tablets share one queue and take turns, verdicts can pass 100 ms. Real Wi-Fi has a queue for each.
- A new connection over 60 ms takes about 0.7 s to reach 20 Mbps, since CUBIC leaves slow start early and lanes come after that. Lanes are not remembered from one connection to the next.
- A tablet keeps two chunks asked for. Beyond a round trip of 100 ms, or in the smaller rungs, that can leave the radio idle.
- Sixteen lanes take more than a fair share from others' traffic in the same queue.
- The window has many constants, fitted on these links and on four others.
