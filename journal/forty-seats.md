# Forty seats as an ordinary load

Many bounds were sized for one passenger. Each was read again for 40 two-hour films of 30 tracks, with chunks of 8 MB. The rule is that what passes a bound gives up the oldest, and never all.

## Changed

| where | bound | now |
| --- | --- | --- |
| a box's port | 256 MiB for open requests, and 128 of them on loopback | [Chunks have a room of their own](outgoing-chunks.md); 1,024 requests |
| the port's keeper | A copy of each half-sent chunk, all read at a restart | It follows that room |
| the spool | 16 saves at once, and one manifest | [128, and any number](bugs/slow-syncs-stall-a-full-bus.md) |
| a site's connection | Passes for 1,024 tracks, then none | [192 versions, and the least used goes](bugs/site-forgets-a-full-bus-passes.md) |
| a contact | Every manifest at once | [Those that are needed, in turn](bugs/full-bus-spends-a-contact-on-manifests.md) |
| a site | Signed manifests for 2,048 tracks | 8,192 |

## Left as they are

These were judged by reading.

| where | bound | beyond it |
| --- | --- | --- |
| a site's connection | 8 manifests being fetched | The box asks again, and uses cellular |
| | The manifest of its last look-up | Others cost a question to the origin |
| a site | Hashes of nine such tracks in memory | The oldest is read from the disk again |
| | 8 MiB of manifests on their way in | The largest is dropped. Over five boxes at once, in an outage, could starve each other |
| a box | 32 ended views for the planner, between two contacts | The oldest are left out of the forecast |
| | 48 titles in a statement of viewing time | The rest wait for the next |
| | 32 MB for chunks that a failing disk won't take | Views read less far ahead |
| | Proofs for the sites of 16 guides | All go, but the guide that does so brings those of the road ahead |

## Forty players for five minutes

Forty ffmpeg players, each in its own network namespace, played forty two-hour titles in fMP4, with separate sound and 28 subtitles. The first 56 chunks of 6 s had 8 MB. The titles had eight different pictures among them, so the box fetched each for five seats, and comments stood for the hashes of short subtitle segments.
The radio carried 800 Mbps and the modem 100. Every sync of the box took 0.8 s. Both links were silent from 70 to 90 s, the origin was down from 130 to 190 s, and the box was restarted at 230 s.
Only the box differed between the two runs. Each was made once, on four cores of a machine whose load was above 100, so the times are rough.

| | release 6 | now |
| --- | --- | --- |
| players that got every packet of picture and sound | 0 | 40 |
| frames of picture, of 120,000 | 4,690. Twelve players got none | all |
| chunks cut, and answers of 503 | 359 and 17,883 | none was seen |
| time to the first frame | 10 to 53 s | 10 to 18 s |
| stalled before the restart, for a player | not comparable: none played for over 49 s | 0.9 s on average, 3.1 at most |
| stalled in all | | 11 to 16 s |
| viewing counted, for what was shown | 11,166 s for 469 | 12,240 s for 12,000 |
| the box's peak memory, and with the keeper's copies | 886 and 1,098 MB | 963 and 1,131 MB |
| chunks moved to the disk, at most | | 227 MB |

The restart took 14 s under those syncs, and is nearly all of the stalls. Each player was counted one chunk more than it showed: it was stopped at 300 s, which is where its 51st chunk begins.
The memory is no lower than before. It was not profiled: the 256 MiB of chunks, doubled by the garbage collector, would be over half of it.
