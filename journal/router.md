# A crowd on a router's processor

## The problem

The simulator charged no processor time, and the benchmarks sent no heartbeats. With both, an access point took seven times nginx's time for a byte. Held to a quarter of a core, which stands in for a router's few slow ones, it sent 250 tablets nothing at all.

`bench/router.sh` is the measure: one real process, 3 MB chunks, 150 Mbps through `htb`, and tablets' own joins and signs of life. The figures at the end are from a quiet machine. Those on the way are from one run each, with two to three times as much work as cores.

## The roofline

For each MB, the cipher, two reads and two fingerprints take 0.9 ms, and the socket about 0.5. The rest is wake-ups: one costs 35 µs here, as much as 25 kB of real work. nginx has 400 a second, and we had 7,800. So the design counts wake-ups, and nothing else mattered much.

## On the way

| step, each on top of the last | 25 tablets, ms a MB | 250 on a quarter of a core, Mbps in time | 570 on a tenth |
| --- | --- | --- | --- |
| 04da27c | 24.4 | 10 | 0 |
| frames of our own in place of HTTP/2 | 14.9 | 0: the radio stayed shut | |
| large pieces, refilled together; the machine measured apart from the radio | 10.0 | 55: joins collapsed | |
| pings in place of hellos; stale joins dropped | 8.2 | 145 | 53, and no join |
| one core, slack timers, more garbage | 7.2 | | |
| system calls that don't wake Go's monitor; fewer pings; a stand-in origin with a real one's heartbeat | 3.8 | 142 | 45 |
| sends yield; tablets back off; the load shows passes as tablets do | | | 75, and 21 in another run |
| joins paced by what the machine supplies | | | 91 |

Much of the step to 3.8 was the benchmark's own fault: its stand-in origin sent news 50 times a second. 04da27c's figures below are with that mended too.

## Each change alone

The final code with one change taken out, as the median of three runs. All ran side by side on 32 cores, which adds a tenth.

| without | 25 tablets, ms a MB | 250, ms a MB | 570 on a tenth of a core, Mbps in time |
| --- | --- | --- | --- |
| nothing | 3.05 | 5.8 | 100 |
| the frames, and so pings and large pieces | 8.19 | 24.7, and only 67 Mbps | |
| one core | 3.98 | 7.0 | |
| fewer pings in a crowd | 3.80 | 10.5 | |
| large pieces | 3.53 | 6.3 | |
| slack timers | 3.42 | 6.4 | |
| refills on one grid | 3.30 | 6.2 | |
| 4 MB of garbage | 3.27 | 6.7 | |
| quiet system calls | 3.24 | 6.1 | |
| paced joins | | | 32 (23 to 68) |
| measuring the supply, which also paces joins | | | 11 (6 to 57) |

Dropping stale joins was not measured alone on the final code.

## Frames of our own

Go's HTTP/2 client acknowledges what it reads, which wakes the server, and each connection keeps a buffer as large as its largest frame. That held pieces to 8 kB, and a connection to 45 kB. Neither has a setting.
The frames carry plain HTTP requests to the same handlers, so the guards, limits and drills' shapers exist once, and curl and earlier tablets go on over HTTP.
I weighed HTTP/1.1 on several connections, which multiplies handshakes, and HTTP/1.1 over a general multiplexer, which has the same acknowledgements and more goroutines. Neither was built.

At first only TCP held an answer back: a client buffered 4 MB of each, and then stopped reading all of them. So one unread atlas could hang a whole contact, as a test did twice in two runs on a busy machine. The server now waits for credit beyond 4 MB, which a usual chunk never needs.

## The radio that stayed shut

Time without a processor was measured as a poor radio. That had every request refused, and a refusal measures nothing.

**Invariant:** the radio's rate is learned only while the link has bytes to carry. The kernel says for how long it had (`tcpi_busy_time`). Idle time goes to a second measure, the supply, which limits admissions and expires in 1.5 s.
A radio can be poor for other reasons and recover, so there is a second rule: an estimate that has only refused is forgotten. That used to happen only for a new tablet, and only below a sixteenth of the configured rate.

I first meant to drop the samples whose socket was empty at the next look. But a pause can fall between a look and a write, and the socket is then full again. I also considered lateness of timers as the sign of a shortage. A control group's period and our own grid lock together, so that can read as nothing.

The supply first set how many tablets were served at once. With a slow disk that is a trap: one send at a time measures one send's rate for good. In the simulator, sharing a short supply among two broke 60% of admissions, against 25% for a radio as slow. Adding a send only while it makes none late gave 32%. Going by each job's slack gave 30% at 30 Mbps, but 45% against 37% at 60.

## Joins

Handshakes queued for 2 s and tablets leave after 0.85, so under load every one that was served had gone. A shorter queue was not enough, since a refusal after reading the hello still costs a tenth of a handshake, 500 times a second. Callers now wait in the kernel, whose clock tells their age, and stale ones are closed unread.

With that, 570 tablets still got no join, which I put down to the queue. The cause was Go's scheduler: a send that never fills its link hands over between two goroutines for ever, and sockets' readers wait in the global queue. Sends now yield.
Then joins succeeded and took the processor from the sends, and 570 tablets got 21 Mbps. A site that can't serve the tablets it has gains nothing by more, so it takes one for each 2 MB that it supplies. **About half of the joins of such a jam are then made, and the rest of those tablets use cellular.**

## Signs of life

A hello every 300 ms was 0.5 ms of work each. Pings that only the kernel answers would cost the process nothing: a low-water mark on the socket can hide small frames from it. I didn't build that, since 570 tablets' pings would still take more airtime than the radio has, and a hung process would go unnoticed.
So the site names the pulse, for 80 pings a second in all. The cost is in crowds: an idle tablet notices a roam up to 2 s late, and hears of revocations up to 20 s late. One that waits for an answer still gives up in 850 ms.

A ping that TCP has not delivered makes the tablet dial beside its connection. Going by the missing answer would have had a busy site's tablets all dial it again.

## Tried and taken out

Reading cached pages with `RWF_NOWAIT` and without telling Go's scheduler spares one wake-up of its monitor. But such a read may start read-ahead, which can block on a hung disk with the only processor in hand. I removed it for that, before measuring it alone.

## Where it stands

Three runs of each, in turn, on a quiet machine.

| | 04da27c | now | aim |
| --- | --- | --- | --- |
| 25 tablets, over nginx's time | 6.8 to 7.8 | 1.01 to 1.18 | 1.5 |
| 250 on a quarter of a core: Mbps in time | 0 | 144 to 148 | 140 |
| their verdicts' p99, ms | 850 to 1,381 | 41 to 43 | 100 |
| a tenth of a core: 25 tablets; 570 | 0 to 62; 0 | 146 to 149; 96 to 103 | half |
| back to nine tenths after 6 s on 2% of a core, s | 0.4 to 0.5 | 0 to 1.3 | 2 |
| 32 bits, ms a MB | 68 to 75 | 34 to 37 | a third: [see below](#32-bits) |
| the fullest share in releases, with 570 tablets: peak MB | 55 to 56, serving nobody | 55 | 64 |

04da27c recovers from that shortage because it loses every tablet, so that row doesn't show the shut radio. The scheduler's tests do.

On a busy machine, over a round trip of 10 ms, a first byte came 79 ms after a gap (worst of 21: 98) and 272 ms after a roam (305). A departure idled the radio for 114 ms (130). That is the tablet's dialling and protocol against real access points, without its choice of chunk, and without ARP, which adds a round trip.

## 32 bits

Half of the time was AES-GCM in software. Go's TLS picks it on x86 by the processor's flags, though it has no instructions for it in 32 bits. It offers no setting, but leaves its list open to linking.
With ChaCha20 first, a MB took 23.8 ms in place of 34 to 37, in one profiled run on a busy machine. The two fingerprints are 41% of that, ChaCha20 24%, and its Poly1305 16%.

**A real router gains nothing by this**, since ARM and MIPS had ChaCha20 already. It only makes the stand-in run their code. None was measured. If an ARMv7 core of 1 GHz is ten times slower,
a MB takes 240 ms there: 33 Mbps a core, so four cores would just miss 150. A 64-bit ARM with AES instructions runs the same path as amd64.
A hash of the NH kind took 0.6 ms a MB, but would be cryptography of our own.

## A release beside a jam

The fullest share, with links back to back, 570 tablets and a quarter of a core. Each row is one run on a busy machine, and the first three had a profiler, which takes memory too.

| step, each on top of the last | Mbps in time | joins | peak MB |
| --- | --- | --- | --- |
| before | 18 | 0 | 58 |
| the review walks its sorted lists, and reading a table rests three quarters of the time | 100 | 273 | 63 |
| the store's entries have no pointer (taken out again) | 95 | 513 | 73 |
| no track is fetched ahead for a crowd, and a table's cursors keep their buffers | 102 | 556 | 70 |
| a crowd's relays go to the disk | 109 | 559 | 62 |

I had blamed the review, but that was 17% of the time. Reading tables was 35%, and collecting garbage 31%. Quicker reading would only bring the next link sooner, so it now gives way while any send or pull runs.
A link then takes about 5 s. The 55 MB of before were those of a site that nobody could join. With tablets present, the 6 MB of relays in memory no longer fit, so from 64 connections on they cost disk writes instead.
The simulator leaves both rules for crowds out. Entries without a pointer needed `unsafe`, and a collection of 126,000 took 3.4 ms against 3.5.

Two tests of relays failed on an overloaded machine, with `not-held` for an answer. They now run in virtual time, with every check unchanged.

## Under emulation

`bench/emulated.sh ARCH FOLDER` runs an unscaled drill of three origin nodes, six emulated access points and six tablets. The access
points fill their disks, switch to the placement, serve and relay. One run each, on four x86 cores with qemu-user 7.2:

| access points | chunks played | wrong | promises broken | late | stalled |
| --- | --- | --- | --- | --- | --- |
| `amd64`, native | 88 | 0 | 0 | 28.0% | 6.0% |
| `arm64` | 89 | 0 | 0 | 29.3% | 6.2% |
| `arm` (v7) | 89 | 0 | 0 | 37.8% | 6.2% |
| `mipsle` | 90 | 0 | 0 | 42.7% | 6.1% |

The town is tiny and its views are short, so compare the rows only with each other. They show that the builds work, and say nothing of a device's speed. An access point hashes each chunk
before it sends it, and encrypts it. A router's MIPS core has no instructions for either, so expect it to fill far less than its radio: measure one before you buy many.

| Linux | what it lacks | what is done |
| --- | --- | --- |
| before 4.19 | The count of sent bytes in `tcp_info` | The access point reads its radio's queue with `SIOCOUTQ` on every kernel |

These follow from the kernel's history. No old kernel has been booted, but qemu-user 7.2 leaves those fields of `tcp_info` at zero, so the runs above went without them.

## What is left

[wake-ups.md](wake-ups.md) goes on from here.

- **Joins in a jam.** On a tenth of a core, half or fewer are made. Handshakes are a fifth of the time there, and collecting garbage a quarter.
- **Releases.** The review is still under the lock, and collecting garbage was 39% of the time when last profiled.
- The simulator has a pull of its own, and shares only the scheduler and the choice of source.
- **Drills.** A scaled one took as long as before, on a machine too busy to trust. Its pieces are 600 bytes, and its shaper sleeps for each.

## More of the benchmarks' method and results

In `bench/router.sh`, the chunks that nobody asks for have 4 kB, to fit a test disk, and belong to 8,000 tracks. The control group's period is 20 ms.
After 6 s on a fiftieth of a core, 250 tablets had nine tenths of the radio again within 0.1 s.
Of the memory, 13 MB are the program's own pages. 99% of the city's shares have under 67,000 chunks.

In `bench/backhaul.sh`, the neighbours send at most 25 chunks in all, so a fast link's figure for them is mostly its start.
When the round trip grows from 10 to 150 ms under running fills, they get 0.89 of the plain rate from 8 s on.
