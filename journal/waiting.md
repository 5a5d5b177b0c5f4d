# What a player does while the tablet can't answer

## The problem
A stock player has its own limits, and the tablet overran them in five ways. A restart of 2 s ended the film in Shaka and mpv. A mixed chunk that could not come hung for 120 s and gave
no cause. A tunnel of 25 s could end the film in Shaka. With one rendition, a player that buffers 50 s brought every deadline forward. And a chunk that had been waited for was then sent
at the link's pace, so it took twice its time.

Figures are from `test/players -full`, one run each on four quiet cores, as *stall in seconds, picture lost* unless they say otherwise.

## Restarts
Shaka tries a request twice, 0.5 to 1.5 s apart, and ffmpeg skips each chunk that it is refused a connection for. So no restart is quick enough: the port must stay open.

| option | why not, or why |
| --- | --- |
| A systemd socket unit | Not built. It helps only under systemd |
| The same variant twice in the playlist, so that Shaka switches | Not built. From its source, that needs `navigator.onLine`, and does nothing for mpv |
| A proxy in front that repeats requests | Not built. It alone would keep mpv from skipping, but it is a second server in every byte's way, whose own crash is the same fault |
| **A second process that only holds the socket** | Four kills in 70 s cost hls.js and Shaka nothing, and mpv plays on, 27 s further into the film |

The keeper first opened its own meeting point, and a program that was restarted at once missed it in 1 run of 10. Now the program opens it and passes it on.

mpv's 27 s were chunks that it skipped. ffmpeg has two answers open, one in mid-body and one with only its header, and asks for neither again. The test took the leap
for a quick start, and passed. It now fails on any leap.

| option | why not, or why |
| --- | --- |
| Send no header until the chunk is whole, and then all of it at once | Not built. ffmpeg won't read the chunk in hand until it has the next one's header, and a paused mpv stops reading in mid-chunk |
| Put the skipped chunks before the next one that it asks for | Not built. The next tablet doesn't know where the first was cut, each chunk may have its own key, and the last has no next |
| **The keeper holds those connections, and the next tablet is given their requests again** | Six ffmpegs played a minute of MPEG-TS, fMP4 and byte ranges, mixed and as published, through six kills and three stops of 2 s. Each decoded all 720 frames, with the right hashes |

The kernel says how much of an answer was written, since a count of our own could be a write behind at a crash. The request that is kept names the rung and a checksum, so
a later release that would send other bytes cuts the answer short. A crash in the microseconds between a header and the word to the keeper still costs that chunk.

## One rendition is paced too
The journal's first measurement ([playhead.md](playhead.md)) found a player's buffer cheap, in a well-stocked town. Simulated on 1,000 points, it took late chunks from 2.9% to 4.5%.
So every picture is held back alike. A ladder's chunk used to go out 4 s before it was due, so the next was asked for 8 s ahead, which is exactly ExoPlayer's limit. Cutting only the
patience would have moved the clock half a second forward for each missing chunk. The chunk now goes out 3.5 s before, and no deadline moves.

## Skips
A skip into the player's buffer, or into the chunk that it is waiting for, sends the tablet nothing. Seconds waited on `patchy-seeks`, where direct hls.js waits 5.5 and direct mpv 10.6:

| change | hls.js | mpv |
| --- | --- | --- |
| before: ahead by 2 s for each chunk in hand | 9.3 | 16.3 |
| ahead only beyond a minute in hand; MPEG-TS spread over the hold for ffmpeg, which can't seek in a read | 8.1 | 2.4 |
| and 10 s of room for a skip, once a view has sought | 1.9 | 1.7 |

Giving every view that room would cure the first skip too, and bring all the city's deadlines 10 s forward. [players.md](players.md) prices 16 s at 3% more loss, so only views that seek pay.

## Tunnels
We believed that an early header kept browsers waiting. It doesn't: Shaka wants 16 kB of body within 10 s, and hls.js behaves as if its clock for the first byte ran until the body begins. So the early header
only hid the 503, and now ffmpeg alone gets it. What keeps Shaka is bytes, and the tablet has none that it has verified. It sends filler, but only on a browser's second try, so that a chunk is
altered only where the film might otherwise end. With one rendition and a tunnel from 5 to 30 s, direct Shaka never played again, and through the tablet it stalled 21.7 s.

## Rungs that can't be mixed
The player must judge the link from answers that can't begin until the chunk is whole. On `unaligned`:

| a chunk that came over cellular | hls.js | Shaka |
| --- | --- | --- |
| direct | 0.1, 0.49 | 0.1, 0.64 |
| the wait, then the link's whole time, but for a variant's first chunk | 0.2, 0.72 | 4.7, 0.76 |
| the wait counts towards that time | 24.2, 0.65 | 0.1, 0.80 |
| the same, with at least 0.4 of it after the wait, but for a variant's first | 24.2, 0.74 | 1.5, 0.78 |
| the format's first byte at once (commit 4d21961, removed in 3e8db6d) | 0.1, 0.91 | 0.1, 0.80 |
| **at least 0.4 of it after the wait, for every chunk**; two runs | 0.1, 0.59; 0.8, 0.48 | 2.2, 0.80; 27.7, 0.79 |
| the same with the header at once; two runs | 1.3, 0.54; 1.5, 0.54 | 3.2, 0.82; 2.2, 0.80 |

The 24 s came from one chunk sent at once after each step down: hls.js took its wait for latency, went straight back to the largest rung, and gave that up again. With an early first byte
it reckons the link at nothing whenever its buffer is thin. In its bad run Shaka went up to the largest rung on 2 Mbps, and we don't know why. We guessed that it takes
a late header for latency, but its source counts from the request, so the last row is most likely the same design, and we left the header late. mpv never changes its variant, so it is no longer paced, and a variant that it only probed stops reading ahead: its stall went from 71.5 to 62.5 to 59.5 s,
against 53.8 direct. We put the rest down to its playing a chunk while it comes, which verifying rules out.

### Round 2: we had been measuring a fault of the test
A log of the players' requests showed Shaka changing variant every 2 s, though its source allows that every 8 s. The test's pictures are hidden, Chromium counts their frames as dropped, and Shaka
bans a variant for 30 s when that happens. That was the "we don't know why", and it spoils Shaka's figures above. With the ban off, direct Shaka loses 0.08 on a steady link, not 0.22, and 0.67 on the short
fMP4 road, not 0.76. It also stays in the largest rung until the link falls, so it stalls 8 s on `unaligned`.

The logs and the players' sources then gave three causes of our own:
- After a wait, the first piece was 32 kB. Both players judged the link by that, and gave up a chunk that had just become whole.
- hls.js takes only its *usual* wait off an answer's time, and hardly counts waits of over 2 s. So a tail of 0.4 after a long wait was 2 s of its buffer for nothing. And we had believed that
  such a tail gets the tablet a chunk ahead. It doesn't: wait and tail settle at the link's time, and hls.js saw 20 to 30 Mbps on 12.
- Reading ahead in the first variant cost a new connection when the player left it. That took hls.js's second wait to 1.75 s, and it gives up at about 1.8.

Each cell is *stall in seconds, loss with waits*, for each run. Each row adds to the one above.

| | hls.js | Shaka |
| --- | --- | --- |
| direct | 0.1, 0.49 to 0.51 | 8, 0.78 to 0.81 |
| as it was | 0.3, 0.63 | 4.3, 0.87 |
| the bytes that would have come during the wait go at once | 0.1, 0.52 | 8.8, 0.79 |
| the tail is no longer than hls.js's usual wait | 0.1, 0.49 three times | 6.1, 0.76; 1.1, 0.56; 6.3, 0.76 |
| nothing is read ahead in the first variant | 7.0, 0.82 | 7.8, 0.79 |
| each wait adds up to 0.25 s, until the tablet is a chunk ahead | 0.1, 0.49 three times; 0.1, 0.62 | 6.1, 0.75; 7.3, 0.93; 8.0, 0.75; 0.1, 0.60 |
| **the header goes 20 ms before the body** | 0.1, 0.49 twice | 11.2, 1.05; 4.2, 0.87 |

We first left that last step out, as it seemed to gain nothing. Then hls.js gave up a chunk at its first bytes again, which it did in none of 19 rides with the header 1 or 20 ms ahead. Shaka may be a little worse for it.

One road is easy to fit, so we rode four others beside it. With the fourth row hls.js stalled 14.7 s on a fall to 4 Mbps at 13 s, and with the fifth 5.8 s. Getting a chunk ahead cured that. *Now* is the sixth row.

| 100 s, one run each | hls.js direct | as it was | now | Shaka direct | as it was | now |
| --- | --- | --- | --- | --- | --- | --- |
| to 4 Mbps at 13 s | 0.1, 0.29 | 3.8, 0.62 | 0.0, 0.29 | 0.1, 0.33 | 0.1, 0.66 | 0.3, 0.41 |
| to 2 Mbps at 25 s | 0.1, 0.39 | 0.1, 0.40 | 0.1, 0.40 | 1.2, 0.57 | 10.6, 1.02 | 10.0, 0.86 |
| to 1.2 Mbps at 33 s | 0.1, 0.44 | 6.8, 0.79 | 0.1, 0.39 | 0.1 to 4.2, 0.66 to 0.82 | 9.9, 0.83 | 8.5, 0.83 |
| 2.2 Mbps throughout | 1.9, 0.84 | 0.1, 0.90 | 0.1, 0.90 | 0.1, 0.70 | 0.1, 0.85 | 2.4, 0.80 |

| what we tried and left out | result on `unaligned` and those roads |
| --- | --- |
| The link's whole time after every wait, so that the player sees its true pace | hls.js 0.6, 0.85, before the first of these cures |
| A tail of hls.js's usual wait, however long | hls.js stalled 17.7 s in one run of three: it gave up its second chunk, and never had a buffer again |
| A tail of up to 0.5, not 0.4 | No difference that two runs could show |
| The rate of the get under way, not of the last (commit 1349fd7, removed in 64ba3c6) | Shaka stalled 0.1 to 8 s and lost 0.63 to 0.98. On the fall to 4 Mbps hls.js lost 0.56 and 1.02 |

What is left is Shaka's. It puts a whole wait on the first bytes that it reads, and decides at that very moment, so it steps down a rung too far. Only early bytes can cure that, and promise 1 allows those
only with signed hashes for the parts of a chunk. We did not try refusing a variant that the link can't carry: from its source, hls.js would not go back up to it.

mpv is now shown only the largest ladder, which is all that it would play. It starts in 2.1 s for 7.5, and stalls 52.7 s for 56.3, against 53.8 direct.

## Starts
Doubling the guess of a first chunk's time began two rungs down with no Wi-Fi, and lost hls.js 0.058 against 0.031 direct on a good link. Without the doubling it is 0.032. In fMP4 that made Shaka, which probes two more chunks,
too slow to start. A smaller first chunk for browsers mended that and cost hls.js 0.02 again. The transfers showed the real cost: each probe ended a get, and with it the connection, for 0.15 s. The tablet now
begins none for 0.3 s after a browser's first chunk, unless it is asked, and Shaka starts in 2.1 s in place of 2.6.

Shaka keeps the chunks that it probes, and plays them when it gets there. So the smallest rung showed in mid-film, and the tablet took both its return to the start and its pass over a kept chunk for seeks, with
a first chunk's haste. On the short fMP4 road it lost 0.77 where hls.js lost 0.60. We had refused to declare no captions, since that could hide some. But `publish` reads every chunk anyway, so it now looks, and the playlist
says so where there are none. Shaka loses 0.60, and starts in 1.7 s for 2.3. For titles with undeclared captions the clock now outlasts the probes. We did not measure that by itself.

A stock player's first chunk was due 2 s after it asked, though the title had taken 0.4 s to open. On the shared link of `bus` the tablet thus tried a middle rung before the smallest. Counting the opening, as `Open`
does, took Shaka's start from 2.6 s to 1.8.

## A full disk, and memory
A failed write used to be a warning, after which the tablet went on as if it had saved. Now chunks are given up until the write succeeds, and what still can't be saved is not used. Each of 64 remembered views kept
its decoded manifest, 348 MB for ordinary titles. A view that is not in use now keeps only what a restart would: 33 titles take 11 MB more than one.

## The rules as they stand

A request ends with a 503 and the cause after 30 s, or as soon as the origin says that the title is purged or the tablet revoked. Without cellular, the tablet asks through the access point
every 10 s whether the title is still there, and takes the word of an access point in range for a revocation. A chunk that a player has timed out on is then refused at once. Players give up sooner than that:

| player | its limit | through the tablet |
| --- | --- | --- |
| hls.js, Shaka | 10 s without bytes. Shaka ends the film the second time | The second request is sent filler from 7 s on, before the chunk: null packets in MPEG-TS, or `free` boxes in fMP4. Shaka then outlasts a gap of about 40 s. Byte ranges, packed audio, subtitles and AES-128 with a key outside the package get none, and there it is about 20 s |
| mpv, ffmpeg | Skips a chunk that fails | It gets its header at once and waits for up to 2 minutes, also at the cap. If the tablet knows the cause by then, the player prints it, as `Unable to parse 'roadside: CAUSE'`. If the link is lost later, only the tablet's log has the cause until the film ends. Every 30 s the tablet sends filler, since mpv gives up after 60 s without bytes. Where no filler can go, it sends a byte of HTTP's own framing. A Go program that serves `Handler` itself can't, and there mpv needs `--network-timeout=0`. Once either has given up, or after a purge or a revocation, the player gets nothing later unless it seeks, so the film ends there. ffmpeg then exits 0, as for any missing segment: compare the length with that in `GET /titles`. It can't seek while it waits, so MPEG-TS is spread over the time until the next chunk |
| ExoPlayer (not tried) | 8 s without bytes | No request waits that long unless the links fail to bring its chunk by the deadline |

A view is synced before its player hears of it, a body before it goes out, and a placement number before the tablet works under it: until then it plays on without that placement's copies. Chunks are not synced: each is
verified after the start, and at every read: by its hash, or by a keyed fingerprint of the bytes that have passed that in this run. A damaged file costs only itself. Its chunk is fetched again, or its view or the views of its manifest answer 410.
The placement number and each meter of viewing time are kept in two files. The spool shows what was watched, and may be deleted whenever the tablet is stopped. That forgets the month's cellular, and any viewing time not yet sent.

Only the views in use keep their manifests decoded: those with a request under way, the latest two, and up to eight that read ahead. Any other is read from the spool when its player comes back.

| fault | what happens |
| --- | --- |
| The tablet's disk is full | It gives up chunks to save a view, a placement number, keys or revocations, and reads less far ahead until there is room again, for which it tries every 3 s. With no room for one chunk, the player gets an error, `/readyz` a 503, and the next request tries again |
| The spool can't be written at all | A new view gets a 503, and so does `/readyz` until a write works. So does a chunk that would count as viewing, or whose body is not yet saved. The tablet stays under its saved placement number, and takes no placed copies under a later one |
