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

## Starts
Doubling the guess of a first chunk's time began two rungs down with no Wi-Fi, and lost hls.js 0.058 against 0.031 direct on a good link. Without the doubling it is 0.032. In fMP4 that made Shaka, which probes two more chunks,
too slow to start. A smaller first chunk for browsers mended that and cost hls.js 0.02 again. The transfers showed the real cost: each probe ended a get, and with it the connection, for 0.15 s. The tablet now
begins none for 0.3 s after a browser's first chunk, unless it is asked, and Shaka starts in 2.1 s in place of 2.6.

## A full disk, and memory
A failed write used to be a warning, after which the tablet went on as if it had saved. Now chunks are given up until the write succeeds, and what still can't be saved is not used. Each of 64 remembered views kept
its decoded manifest, 348 MB for ordinary titles. A view that is not in use now keeps only what a restart would: 33 titles take 11 MB more than one.
