# Getting a thousand access points to time 0

## The problem

A run starts with the first placement stored. For 1,000 access points that is 820,000 copies, and the
time that it takes is added to every drill. All figures are from a 32-core machine that other work
was keeping busy.

| approach | 200 points | 1,000 points |
| --- | --- | --- |
| The ordinary rollout, from peers, with round trips (9f7e601) | 92 s | not tried |
| From the origin only, with no round trips (c826171) | 12 to 25 s | not done after 150 s |
| The same, at a bounded rate, with access points at lower priority (404f8ed) | | collapsed within 10 s |
| Through one depot folder for each machine (bcbcfc4) | | 64 s, with the disks in memory |

**From peers** cost 8 ms of processor time a chunk, a third of it in TLS handshakes. At this scale a lane
has 18 chunks, and each lane has its own feeds. With real chunks a handshake is shared by gigabytes.

**From the origin** was quick for 200. With 1,000, etcd lost its leader for a minute. Access points
timed out, failed over and shook hands again, which kept the origin overloaded: 60,000 sockets were open.
I guessed that the origin was only being crowded out by its 1,000 neighbours, and gave it priority. That
did not help. The load itself was the trouble: besides the chunks, every access point asked for
the track of every title.

**The depot** is a folder that the first access point to need a chunk or track writes it to. The daemon
still verifies, stores, syncs and reports each copy, and the origin still activates the placement. So
the state at time 0 is one that the real rollout made. The depot closes when links are shaped.

Writing the stores directly was rejected without being built. It would be a second way to make a disk,
and the history would lack the events that the checker needs.

The collapse is a weakness of the product too: an origin node has nothing that keeps etcd's
heartbeats ahead of a flood of chunk requests and handshakes.

# Power loss, and scoring afterwards

Killing a process closes its sockets, and its peers know at once. A real power cut is silent. So
`ap_down` freezes the process with its sockets open, and the kill comes only when power returns.

The first design scored the run in the vehicles' process. That can't work on several machines, where
one of them may lose power. Every process now writes a trace and a history with wall-clock times, and the
judge reads those. One machine and many then take the same path, and a run can be scored again.

# nginx as the `lru` peer

With its default settings nginx shares a backhaul among ever more pulls, and goes on with them after
the tablet has left. On the 200-point `evening` drill that gave 78.0% late and 54% stall, against
67.8% and 26% for the simulator's `lru`. That would have confirmed nothing but a badly set up rival.
With `max_conns=2` on the upstream it refuses at once when busy, and came within three points
(see [the measured drills](earlier-drills.md#nginx-against-the-lru-peer)). The simulator's peer is the stronger,
since it also schedules by deadline.

The referee refused the first log. Pulls of a minute had been written as rows of even rate, and
their rate was far from even. Each piece is now a row of its own.

# Five thousand tablets in one process

In the first drill with 5,000 vehicles, tablets gave access points up by the thousand, most of them
late. I took it for a lack of processors, and that was half of it. A dump showed 3,400 goroutines waiting
for the one history file's lock, each holding its tablet's lock. Every 25 vehicles now have files of their
own (1abeef6), and access points run at lower priority than the vehicles.

That was not enough while other drills shared the machine: the next run still broke "a prompt no" 51,404
times, over 99% of them in six minutes. With the machine nearly to itself, a run of the same size had
no violation and about 200 give-ups in all.

## On several machines

The first rehearsal was `bench/drill-machines.sh`: 200 points in ten namespaces on five cores, with all three origin nodes
losing power at once. Nothing was lost or wrong and the referee agreed, but there were 116 violations of "a prompt no". The first
came 40 s after the power loss, as the fleet came back; the tablets' own 850 ms timers ran 1.3 s, so the cores were the limit.
Reading `--rejoin` before that run showed that it issued new credentials, which made every access point forget its saved
placement, so it would have tested less than a real power loss. It now keeps them, and audits the disks before it starts anything.

The virtual machines that could be had were of unequal size, so a host may now be named several times. The first real
run gave each core the same 42 access points. That was a wrong guess for the one-core machines: a large machine evens out its busy and
quiet access points, and one core can't. They had 13% of the verdicts and over half of the slow ones, which
broke the fourth promise. With two machines of four cores in their place, slow verdicts fell from 1.43% to 0.32%.

## Drills that were starved
The first 1,000-process `powercut` (1abeef6) and `release` (c1afe75) shared the machine with other drills, and failed with 51,404 and 1,174 violations of "a prompt no",
nearly all in the starved minutes. The referee also refused 20 rows that ended after a power loss, because the shapers heard of it late; they now cut by the clock.
The release's chain had not ended after 840 s, which was a real fault ([release.md](release.md)). With those fixed, and cores of their own, both ran clean.
