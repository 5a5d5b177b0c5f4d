# The backhaul: the sender fills it, and the site says whose bytes come first

**The problem.** A backhaul of 20 Mbps that lost 2% of its packets relayed under a tenth of what plain TCP got. The origin sent with CUBIC on one connection.
The site added [receive windows, soundings and rules for long paths](real-links.md), sized for links that lose nothing. A receive window counts the bytes that wait behind a lost packet, so it shuts just when TCP needs room.

All figures are from a machine with a load of 100 to 160 on 32 cores. A *row* is a link of 20 Mbps with a queue of 200 ms and a round trip of 30 ms, or 120 ms if far. It runs for 24 s, beside one BBR connection and eight CUBIC ones on equal links.
A relay row has four viewers without cellular, who want 24 Mbps together. Only whole chunks count, and the three largest unfinished ones. Equal runs differ by up to a tenth.

## What plain TCP gets

Single runs of 14 s, in Mbps, with the median queue in ms.

| sender | clean | 0.5% | 2% | far, 0.5% |
| --- | --- | --- | --- | --- |
| 1 CUBIC | 19.1 (160) | 6.2 | 2.3 | 1.5 |
| 4 CUBIC | 19.1 (175) | 19.1 | 10.3 | 9.8 |
| 8 CUBIC | 19.2 (180) | 19.1 (55) | 18.1 | 16.3 |
| 8 CUBIC, whose receive windows add up to a round trip and 25 ms | 19.2 (37) | 19.1 (28) | 17.1 | 16.0 |
| 12 CUBIC, with a round trip and 60 ms | 19.2 (80) | 19.1 (70) | 18.7 | 18.8 |
| 1 BBR | 18.8 (35) | 18.7 (20) | 18.3 | 17.6 |
| 1 BBR, with a receive window of a round trip and 25 ms | 18.7 (35) | 18.1 | 16.4 | 13.5 |
| 8 BBR | 19.1 (95) | 19.0 (95) | 18.6 | 18.3 (200) |

So it takes BBR or about eight connections, and the queue must be bounded by the bytes in flight, which only the sender knows. Package `link` does that for every sender.
Asking for ranges over several connections was not built: the origin hashes a whole chunk for each request.

## The rules as they stand

| what | how |
| --- | --- |
| Sending | Package `link`, for the origin, neighbours, cellular, publishers and between origin nodes |
| Order | Pulls have one budget and fills another, at the rates that the scheduler grants. A sender may get ahead of its reader only by what the budget can save up: half a second and four round trips. For a paused download that is 32 kB |
| Gaps | A pull that is next, or that has lost its turn at the origin, has what the running ones leave. One from a neighbour lets go after 0.3 s without a turn |
| The rate | What all pulls get together, twice a second, and never more than `--backhaul-mbps`. A burst makes up for the next wait. A slow start counts only if it is no worse than was thought. While a slow source leaves most of the link idle, fills may have up to half |
| Admission | Counts on that rate less a margin: 3% on a steady link, and up to 60% on one that is unsteady, or has not been measured for a quarter of an hour |
| The round trip | The least that the kernel has timed in 5 to 10 s. It sets only waits and leads |
| Fill and repair | Get what viewers leave, and at least a floor of 1.5 to 10% of the link. Up to 16 run while their sources leave some of that unused, and [no queue shows](fourth-reading-of-tests.md#a-queue-that-nobody-bounded) |
| A silent source | Is left when no packet has come for about 0.3 s. Packets behind a lost one count. A pull from the origin goes on at another node, from the same byte |

An origin of an earlier release knows of no credit. Its fills then stop only when the kernel's buffers are full, and nothing bounds its queue. In one test at 8 Mbps, a relay lost 1.6 s to that. So upgrade the origin first.

## What each step gained

Shares of the better plain TCP. The sending was being tuned meanwhile, so the last rows differ in that too.

| relays | clean | 0.5% | 2% | far, 0.5% | thin uplink | runs |
| --- | --- | --- | --- | --- | --- | --- |
| aa21c153 | 0.89 | 0.30 | 0.09 | 0.48 | 0.91 | 3 |
| budgets, no windows, and plain BBR at the origin | 0.95 | 0.84 | 0.87 | 0.68 | 0.90 | 1 |
| `link` in place of that BBR, with its credit | 0.80 | 0.89 | 0.88 | 0.84 | 0.95 | 1 |
| the same again | 0.90 | | 0.89 | 0.73 | | 2 |
| paused pulls use the gaps, and slow starts don't count | 0.93 | 0.92 | 0.90 | 0.81 | 0.92 | 3 |
| **as it stands**, beside a test suite on the same four cores | 0.92 | 0.85 | 0.88 | **0.81** | 0.87 | 3 |

Fills went from 0.99, 0.88, 0.41, 0.80 and 0.99 to 0.99 or more with the first step. As it stands they get 0.99, 0.99, 0.88, 0.94 and 0.98, with the link as full as before. I suspect that more than three are then unfinished at the end.

Denied BBR, relays got 0.83, 0.84 and 0.87 of eight CUBIC connections at 0.5%, at 2% and far, and fills 1.03 and 1.16 at the last two. Each is from two runs.

Two wrong guesses shaped the gaps' rule. I took the configured rate for one that a link reaches, so "the budget has credit left" was always true. And letting all pulls have nine tenths of the estimate
kept that down: behind a crawling source, one site of a town stayed at 12 Mbps. They may now reach 1.2 times it. A test shows the estimate recover, but one town showed no gain.

A new test found an older trap. One poor sample made pulls look starved, so fills got half of the link, which kept the pulls starved. Fills now leave 1.75 times what the pulls get.

## The far row is missed

Each pull has a connection of its own, which starts slowly, and a pull that is given up closes its connection. The running pull then gains only slowly on those that fill its gaps, and is at times withdrawn with 2 MB in.
Tablets without cellular also cancel later chunks for an overdue one. Together that wastes 5 to 15% of the bytes.

| tried | clean | 2% | far |
| --- | --- | --- | --- |
| a pool of connections for pulls alone | 0.89 | 0.87 | 0.75 |
| [all pulls on one HTTP/2 connection](backhaul-one-connection.diff), with 0.6 MB for each stream | 0.91 | 0.91 | 0.78 |
| the same with 1.2 MB | 0.90 | 0.95 | 0.81 |
| waiting pulls yield 1.6 times, and 3 times, as fast (5 runs; 0.73 without) | | | 0.72, 0.73 |

One connection kept the links fuller: 19.4, 18.9 and 17.7 Mbps for 18.5, 17.2 and 15.6. But HTTP/2 can't take a stream's credit back, so two pulls shared the link equally, and more were late.
**One connection whose streams have `link`'s kind of credit is the design to try next.** Keeping a pull's bytes when nobody wants it was not built: with cellular few are asked for again, and memory holds only two. [More runs gave 0.73](far-relays.md).

## A town

Twelve sites on rough links lost 0.50 before, over 300 s, and the aim is 0.12. These are single runs of one seed. The loss follows how late the machine delivered packets, far more than any change.

| | scored | loss | cellular | packets over 20 ms late | sites' estimates, Mbps |
| --- | --- | --- | --- | --- | --- |
| before waiting pulls could raise the estimate | 300 s | 0.25 | 0.049 | 2.1% | |
| the same | 120 s | 0.34 | 0.069 | 2.0% | 6 to 16 |
| after | 120 s | 0.39 | 0.076 | 3.4% | 6 to 16 |
| [the origin accepts a queue of 70 ms](backhaul-slack.diff) | 120 s | 0.15 | 0.056 | 0.35% | 15 to 18 |
| **as it stands** | 120 s | **0.12** | 0.061 | 0.09% | 16 to 18 |

On the busy machine a lone pull over a clean link ran at 6 to 12 Mbps, probably because the sender's window takes such delays for its own queue. The longer queue looked like the cure until the last run, which lacks it.
It was not tried on a busy machine, and changed no relay row.

## Publishing and healing

`bench/apart.sh` has 60 ms between all machines, and links of 500 Mbps. Plain TCP got 467 Mbps, or 234 with 0.1% lost. These are single runs on four cores.

| Mbps | publishing | healing |
| --- | --- | --- |
| 1 GB of clips, whose encoding counts: clean; losing 0.1% | 165; 196 | 416; 446 |
| eight titles of 240 MB that need none, clean | **310** | 389 |
| those, with [two uploads on the wire to each node](backhaul-upload-turns.diff), on busier cores; and in order | 262; 266 | 396; 362 |

Healing gets over 0.8 of plain TCP, and publishing 0.66 on the clean link. While it sends, the link is nearly full. But the three titles in hand end together, and the link idles while the next three are read.
I took that for the 18 uploads sharing the link, and making them take turns did not mend it. Real titles are over twenty times as large, and were not measured. [The cause was found later](publishing-from-afar.md).
