# Measuring a tablet's link

## The problem

The scheduler shares a radio by time, and needs each tablet's rate. The daemon knew none. It paced every send at the
configured rate, so a radio twice as fast was half idle, and on one half as fast the socket's buffer swallowed the difference until the deadline.
Whatever replaces that must work for `curl` and for released tablets, and in drills whose chunks fit whole in a socket's buffer.

## Options

A throwaway program sent 3 MB over TCP through `tc`'s htb and a delay line on a tun device (about 10 ms there and back),
and read four gauges every 40 ms, which is the scheduler's sample. The figures are the mean error of a sample, with cubic and then BBR, one run each.
At 120 Mbps there are only four samples.

| gauge | 6 Mbps | 30 Mbps | 120 Mbps |
| --- | --- | --- | --- |
| bytes that `write` took, with the kernel's own buffer | 31%, 43% | 9%, 19% | 28%, 98% |
| the same, with the fixed buffer that the daemon had | 110%, 110% | 16%, 12% | 12%, 14% |
| receipts from the receiver, at most every 10 ms | 12%, 12% | 2%, 6% | 9%, 9% |
| `TCP_INFO`: bytes acknowledged | 3%, 3% | 2%, 3% | 2%, 4% |
| `TCP_INFO`: the kernel's delivery rate | 2%, 2% | 4%, 3% | 3%, 3% |

- **Writes** move in steps of a third of the buffer. The fixed buffer also held 260 ms of a 6 Mbps link, all of it ahead of the next verdict.
- **Receipts** are coarser unless they are many, and need a second mechanism for clients that send none. A tablet can also claim bytes that it never got.
- **The delivery rate** is as good, but keeps its last value when a vehicle has gone, and sees nothing of a shaper in the process.
- **HTTP/2** was not measured. `net/http` gives a server no way to send a ping, and shows it no window. A Go client's window is 4 MB, more than a chunk.
  HTTP/1.1 has neither.
- **Acknowledged bytes** were chosen. They ask nothing of the tablet, and the same count bounds what is in flight. Their price is a system call
  for each piece, and polling while a link is full, since the kernel has no event for an acknowledgement.

## The daemon on the same link

Configured with 60 Mbps, with three requests open for 6 s and a hello every 23 ms. Cubic and BBR were within 3 ms and 0.2 Mbps of each other. The first flight was 32 kB.

| real link | share of it used | measured, of a payload of | a hello's answer: median, longest |
| --- | --- | --- | --- |
| 6 Mbps | 99% | 5.7 of 5.7 | 56, 59 ms |
| 30 Mbps | 100% | 28.7 of 28.7 | 46, 56 ms |
| 120 Mbps | 100% | 113.7 of 114.8 | 21, 24 ms |
| 30 Mbps, beside a tablet on 0.5 Mbps | 98% | 27.5 of 28.7 | 45, 58 ms |

The slow tablet's own longest answer took 636 ms, behind its first flight. That is now 16 kB.

## Details that matter

- A receiver may sit on the acknowledgement of one packet for 40 ms. So one packet counts as arrived. On loopback a packet is 64 kB, which makes
  a drill's measure that of its shaper: that holds a write back until the bytes have had their airtime.
- The first arrival of a turn, and its first four round trips, are left out. They show the last tablet's queue and slow start.
- A sample ends with an arrival, not with a timer. A weak link in a drill brings a piece less often than a sample is due.

## A tablet that lies

It can't claim bytes without forging acknowledgements, but it can read as slowly as it likes. Reading the scheduler showed three ways for that to reach others.
Its jobs' long times counted against everyone's admission. They became urgent, and took the radio. And its samples became the site's pattern:
the first tablet after a start could set it so low that nothing was admitted, and so nothing measured, again. A vehicle that leaves in mid-chunk looks the same.

Now a tablet below a sixteenth of the usual rate waits for all others, and each teaches the pattern 0.5 s for each phase, within a factor of 16.
In the simulator that costs little: a fading evening of 600 points went from 29.10% late to 29.20%. A tablet at a tenth of the rate is treated as a distant one,
and one that reconnects under many names counts as many tablets.

## What the drills found

- **Rows that beat their links.** A transfer of over 10 s was logged at an even rate. The referee refused ten cellular rows of the first fading drill, whose
  signal had changed on the way. A fill that a cut interrupts is spread over the cut in the same way. Transfers are now tallied in stretches (`internal/tally`).
  A slowed sender's bytes could also wait in the receiver's buffer and be read at once, so the receiver is told of the slow time too.
  Both were mended without first reproducing the refused fills, so which of them it was is not known.
- **A new pipe for each answer** saved up 20 ms while its request waited. The sender was then 5% faster than the tablet's shaper, a backlog grew behind
  the daemon's back, and a placed chunk took 0.72 s for 0.42. With the origin down for a while, the drill was 50.4% late against the simulator's 49.3%. With one pipe for each connection it was 49.3%.
- **A gap that was not the radio's.** A fading evening of 200 points with a short warm-up was 44.0% late against 41.0%, with the same bytes moved. The drill's
  tablets relayed further ahead. I put it down to their downloaded bulletins being older than the simulator's. Once the origin guided both, 100 points went from 1.8 points apart to 0.4.

## What it cost

Serving at full speed takes about a sixth more processor time. Under ten times the load with far deadlines, 83 to 86% of the radio goes into whole chunks, where the
self-paced daemon had 98%. The link is now the kernel's and the scheduler has changed too, and the three were not told apart.

## One silent sample

Promising a tablet no more than it last carried was right in the simulator, which has no samples of nothing. In a drill of 60 points it took the late share to 57.3% against
the simulator's 48.5%, with 24,000 refusals. A tablet with one such sample was refused, so never measured again, and the long times of its jobs got the others refused.
I first blamed delayed acknowledgements of small packets, since the run had crossed a veth; allowing for three packets changed nothing, and loopback did the same.
The promise now has a floor of a quarter of the estimate, and silence counts after 500 ms, not 300. Two runs were then 53.1% and 50.4% late.

## The rules as they stand

| what | how |
| --- | --- |
| A tablet's rate | The bytes that arrive while it has the radio, less the start of each turn. Admission goes by it, and by the site's pattern |
| Bytes on their way to a tablet | [A round trip and about 30 ms of its link](sending.md), and at least 8 kB. A verdict waits behind no more |
| A tablet that is slow, or reads slowly | Below a sixteenth of the site's usual rate it gets only airtime that nobody else wants. After 1.5 s without a byte its request ends. No tablet makes up over a fifth of the site's memory |
| A site that has measured a sixteenth of `--radio-link-mbps`, or less | Believes that for 10 s for each tablet after the first, and 40 s at most. Then it measures afresh. So does one whose idle radio has refused 50 requests in a row, and a refused tablet's own rate is forgotten after 10 s |
| A tablet that fades or leaves | After about 0.1 s without an acknowledgement others have its airtime. It keeps its requests for 850 ms |
| A processor or disk that can't keep up | Time in which a link had nothing to carry teaches nothing about the radio. Once that is 15% of a second's turns, requests are admitted by the rate that was supplied, until 1.5 s after it was last so. This needs Linux 4.10 |
| A crowd that joins | One handshake at a time, in turn with other work. With eight or more callers waiting, those that have waited for 0.4 s are dropped unread. A machine that can't keep up, and has 64 connections, takes another for each 2 MB that it sends, and at least two a second |

Acknowledgements are read from the kernel on Linux. Elsewhere bytes count as arrived once the socket has taken them.
