# What a request, a contact and an idle second cost

## The problem
An access point takes little more than nginx for a byte, but a scaled drill still took 0.85 of 04da27c's processor time, against an aim of 0.45.
With the fullest share in a release, a quarter of a core sent 109 Mbps. So I counted what wakes the programs, and profiled both.

## The count
A drill of `--aps 30 --titles 20 --chunks 100 --chunk-bytes 12000 --disk-share 0.1 --warmup 15 --scored 35 --street` plays 1,628 chunks. For each, with set-up:

| | |
| --- | --- |
| the drill's shapers sleep | 87 |
| an access point writes to a socket | 54, of which 34 are pieces and admissions |
| a tablet's timer checks for silence | 21 |
| a download waits for its valve | 20 |
| a waiting request looks whether its tablet has gone | 17, and now once for each contact |
| requests for chunks | 12 |
| pings | 9 |
| handshakes between neighbours | 1.2 |

An idle access point also woke a dozen times a second, for nine loops that each kept their own time. They now share one wake-up, and the map of holders waits for a signal.
That took a tenth off the access points' time in one profiled run, which is about the noise of a busy machine.

Access points were half of that drill's time, vehicles a quarter, and the origin a quarter. **So the product's contact path can't reach 0.45 by itself:** most wake-ups are the shapers', or pieces whose size the shapers bound.

## Tried, and left out

| | result |
| --- | --- |
| All frequent timers on one `timerfd`, which doesn't wake Go's monitor thread ([the code](alarm.diff)) | In the drill, the monitor's time halved and setting the timer took most of that back. A tablet gained nothing, or 6% while it pulses. A jam fell from 97 and 107 Mbps to 92 and 92: reads of the disk wake the monitor anyway |
| P-256 for the handshake's key exchange, which is two fifths of its time | 87 µs in place of 119 on amd64, but 1,179 in place of 735 in 32 bits, where it matters |
| A hello in place of the ping that goes beside it | At most a tenth of the pulses, and no wake-up |

Not built:

- **Signs of life sent unasked.** All pings are 11% of a crowd's time, and about half are pulses, which must stay. The write, which would stay too, is half of a ping's cost. That leaves about 3%.
  And the tablet's kernel would acknowledge those signs, so a tablet that is frozen, but in range, would keep its requests.
- **Reading the disk on the request's own goroutine.** That hand-off is what lets a request leave a hung read behind.

## Joins that collapsed for good
One profiled run of the jam made 4,048 dials and no join, with half of its time in handshakes. A caller's age in the kernel's queue was that of its last packet, and a tablet that gives up sends one.
So once a pause had made the queue 0.85 s long, the access point dropped the older callers, and served those that had just left. The age is now that of the last bytes.
I read that cause from the code, and a test shows it. The run was not repeated at will.

## A release beside a jam
One run each, in pairs side by side, on a busy machine.

| step, each on top of the last | Mbps in time | dials; joins | peak MB |
| --- | --- | --- | --- |
| before | 110 | 2,773; 529 | 61.8 |
| callers' true age; a share listed without growing one slice; one watch for each contact | 99 | 1,472; 471 | 66.4 |
| the store's entries have no pointer | 117 | 581; 465 | 66.9 |
| each waiting contact's stack is 8 kB, not 16 | 114, 118 | 596; 487 | 62.6 |

With joins mended, all 570 tablets get in and make twice the requests, which cost both rate and memory.

Entries without a pointer had been [tried and taken out](router.md#a-release-beside-a-jam), since a collection in a loop took 3.4 ms against 3.5. That loop had them in the cache. In the real process collecting fell from 27% of the time to 17%.

Go halves a stack only if under a quarter is in use. A connection's reader waited some 450 bytes deeper than that, for one `tls.ConnectionState` in a frame.
A later Go or a deeper wrapper could undo this unseen, and only `bench/router.sh` would show it.

## What is left
- Reading tables was a fifth of the release's time. Since all of that gives way to viewers too, two runs gave 141 and 145 Mbps in 56 MB. The review is still under the lock.
- That drill takes 0.84 and 0.87 of 04da27c's time, side by side on four busy cores.
- The holder's list of its copies repeats the store's, for 2.3 MB.
- The simulator still has a pull of its own. It shares the scheduler and the choice of source.
