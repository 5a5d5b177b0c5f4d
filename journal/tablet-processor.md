# A tablet's processor time

## The problem
At 04da27c a tablet took about 21 ms for each MB that it received and played. The aim was a third of that. The first changes came to a little over half, and [batches](#batches) to a third.
The shorter pulse and the tries at the gateway had also made an idle tablet dearer: 9.9 ms a second in range and 23.8 out of it, against 5.7 and 6.5.

`BenchmarkRouterTablet` runs a real tablet and access point behind `htb` at 150 Mbps. A player takes a minute of film, 15 chunks of 3 MB, in its own time, and checks each.
So whatever the tablet does in a second counts 1.2 times for each MB.

The machine was a shared virtual one, on which a wake-up costs 0.1 ms or more, and less when its core is already awake. One program gave 8.2 to 11.5 ms at different times, and 04da27c 14 to 22. So compare only runs of one moment.

## The roofline

| for each MB, in a plain loop | ms |
| --- | --- |
| reading the socket | 0.1 to 0.2 |
| AES-GCM | 0.35 to 0.4 |
| SHA-256, once | 0.7 to 0.8 |
| writing a new file | 0.6 to 2.7, by whether the host had backed its pages |
| reading it | 0.1 |
| two fingerprints | 0.45 |
| writing to the player | 0.3 to 0.4 |
| all | 2.6 to 5.1 |

The first guess was copies and hashing. The profile had both hashes at 7%, and about a third in pulses, which bring no byte.

## What each change gains
Each row adds one change. All 18 runs went at once on three busy cores, which flatters wake-ups.

| | ms for each MB, three runs |
| --- | --- |
| 04da27c | 14.0, 15.9, 16.3 |
| with the pulse of 100 ms | 18.2, 18.7, 23.8 |
| one core, timer slack and quiet system calls, as at the access point | 13.2, 14.7, 15.2 |
| a fingerprint in place of the second hash, and a buffer for reading that is used again | 12.2, 12.6, 13.6 |
| no pulse or try while nobody needs the next access point | 9.4, 11.1, 11.4 |
| hashing as bytes come, into a buffer that is taken at the first byte and used again | 9.4, 10.4, 10.8 |

The last is within the noise. It stays since no whole hash then stands before a verdict on the one core.

**The rest flatters this benchmark,** whose tablet holds the whole film after 3 s. In a city most views lack some chunk for most of their time, and keep the pulse.
`tablet_lacking_ms_per_mb` measures that, and [the figures](../docs/performance/tablet.md#processor-time) have both.

A rest could have begun whenever the next minutes are in hand. That would lose up to a second of each contact to a view that could use it. As it is, a view loses nothing, and opening a title ends a rest at once.
What it costs: an idle tablet joins up to 0.85 s later, and notices a departure up to 0.9 s later. Its contacts, which count as traffic, look that much shorter at most.

## Tried, and left out

| | ms for each MB | why not |
| --- | --- | --- |
| nothing more | 8.2, 8.8 | |
| `SO_RCVLOWAT` of 256 kB while a long body comes | 8.7, 8.8 | No gain, even without the timer that a verdict or a pause in mid-body would need. Within one frame it delays nothing, but TLS hides up to 16 kB, so it would save under one wake-up in three |
| the meter, its twin and the view overwritten in place: three syncs in place of six, and no new files | 7.6, 7.9 | A power cut can tear such a write. The view has no twin, and the meter would need one to be sound at every moment, also after a failed write |

## Batches
A second profile had 45% in receiving, of which the cipher and the hash were a third. All 21 runs had four busy cores, seven at a time. The rows differ by one change.

| | ms for each MB |
| --- | --- |
| 04da27c | 19.9, 19.9, 20.0 |
| **with both changes below** | 6.2, 6.7, 7.1 |
| the same with [one `timerfd`](wake-ups.md#tried-and-left-out), as the next two rows have | 6.3, 6.6, 7.0 |
| woken for each burst of packets, and not for 256 kB or 15 ms | 7.0, 8.0, 8.2 |
| a chunk written in one call, and not in pieces of 128 kB | 7.8, 7.9, 8.2 |

So `SO_RCVLOWAT` does gain. The write's noise had hidden that: it was 5% to 28% of the profile, by whether the host had backed the large pages that Linux takes for a large write.
**Much of the pieces' gain is therefore this virtual machine's,** and a real tablet will see less of it. A batch puts a verdict, or a chunk's end, off by up to 15 ms.
Bytes also go straight to a waiting reader, and hellos share the wake-up of the other chores. Those two were not measured alone.

## A view that lost its stream
`TestViewTakesOverTheRoomOfOneThatEnded` once panicked on an overloaded machine. A get can be whole, and wait for the lock, while its stream is stopped. It then still made room for its chunk, by stopping another view's stream, which the test went on to read.
Such a chunk is now kept only if it fits. A new test shows that order of events; the panic itself did not recur.

Four tests now share `readOnlyWhile`, and others follow the methods that moved from `Tablet` to types of their own. No check changed.

## What is left
- **Pulses,** about 3 ms a second while a view lacks a chunk. Each wakes the process twice, and Go's monitor twice. A ping with no answer, judged by TCP's acknowledgement at the next pulse, would spare one wake-up at each end, and notice a roam 40 ms later.
- **Tries at the gateway** while somebody waits: 15 ms a second, twice 04da27c's. A third is listing and deleting the neighbour's entry.
- **The write** is still made under the tablet's lock. Writing each piece to its file as it comes would end that, and whole buffers too.
- The syncs, at 0.75 ms for each MB.

## Beside 04da27c

The programs ran side by side on four busy cores.

| key | | now | at 04da27c |
| --- | --- | --- | --- |
| `tablet_ms_per_mb` | a browser plays, and the tablet soon holds the whole film | 6.2 to 7.1 | 16.5 to 20.0 |
| `tablet_mpv_ms_per_mb` | the same for mpv | 6.7 | 20.2 |
| `tablet_lacking_ms_per_mb` | the film lacks a chunk, as is usual in a city, so the tablet keeps its [pulse](../docs/protocol.md#silence) | 9.0 to 10.5 | 21.5 |
| `tablet_idle_ms_per_s` | nobody watches, in range | 0.6 | 3.9 |
| `tablet_away_ms_per_s` | nobody watches, out of range | 1.5 | 4.8 |
| `tablet_seeking_ms_per_s` | a passenger waits, out of range | 12.7 | 5.1 |
