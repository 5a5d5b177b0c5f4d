# Giving stock players the tablet's choice

## The problem
The tablet's logic could choose rungs, but a stock player chooses for itself, by how fast its answers come. On loopback that says nothing: a chunk in hand
looks like a fast link, and one that waits for the roadside like a slow one. Players did worse through the tablet than without it.

Figures are from `test/players`, one run each on a quiet machine. *Loss* counts picture and waits as `viewing_loss` does. Simulated figures are from
1,000-point Porto cities on seed 2. The city's rules changed during this work, so compare them only within a table.

## Two ways, both built
- **One variant.** The player is shown one playlist, and each request is answered from the rung that the tablet has chosen.
- **Steering** (commit 24195c7, `tablet/steer.go`; removed in f277d1e). The player gets the published playlists and the rung that it asks for, at 1.7 times the
  bitrate of the rung that the tablet wants.

| start, stall, loss | direct | one variant | steering |
| --- | --- | --- | --- |
| 12 falling to 2 Mbps, hls.js | 1.5, 0.1, 0.48 | 1.5, 0.1, 0.48 | 2.9, 32.5, 1.73 |
| Shaka | 0.8, 0.1, 0.63 | 1.5, 0.1, 0.48 | 2.3, 2.5, 1.02 |
| mpv | 6.3, 55.1, 2.01 | 1.7, 0.1, 0.48 | 14.5, 86.3, 3.35 |
| the same with patchy Wi-Fi, hls.js | 1.6, 0.1, 0.48 | 1.5, 0.1, 0.03 | 2.8, 0.1, 0.32 |
| Shaka | 0.8, 0.1, 0.63 | 1.6, 0.1, 0.03 | 2.3, 20.8, 1.39 |
| mpv | 6.3, 56.0, 2.04 | 1.7, 0.1, 0.02 | 12.0, 16.2, 0.89 |
| seeks at 12 Mbps, hls.js | 1.6, 0.5, 0.44 | 1.5, 0.5, 0.34 | 2.8, 3.3, 1.25 |
| Shaka | 0.9, 0.6, 0.68 | 1.5, 0.6, 0.47 | 2.3, 2.6, 1.25 |
| mpv | 6.4, 0.1, 0.83 | 1.7, 0.7, 0.50 | 15.0, 4.0, 2.26 |

That town had one title, so its access points held more of the film than in the manual's table. Steering was not tuned, and could be better than this. But its faults are of its kind: a player follows a new rate some chunks late, and each of those must be fetched
in the wrong rung too. mpv doesn't follow at all. We kept one variant.

## What it took to mix
MPEG-TS restates its parameter sets at each key frame, so its rungs mix as they are. For fMP4 we weighed sending each chunk with its own init section in front. A browser
takes that, but as far as we know ffmpeg skips a second `moov`, so we did not try it. Writing the fragments again with the parameter sets in each key frame works in Chromium and ffmpeg:
every frame decodes to the hash that it has in its own rung. Keys that differ by rung are bridged by encrypting again, which leaves the playlist as it was.

## How long to hold a chunk back
A player asks as far ahead as it may: hls.js 80 s at 6 Mbps, and mpv more. Each answer fixes a rung, and a request for a missing chunk must be met within seconds. We
tried in the simulator what it costs to give the largest rung whenever it is in hand, so that the player runs ahead to the first gap:

| street evening | viewing loss | cellular load |
| --- | --- | --- |
| held until a chunk's time before it is due | 0.0791 | 0.048 |
| the player may run 20 s ahead | 0.0818 | 0.051 |
| 60 s ahead | 0.0908 | 0.061 |

So the tablet holds chunks back. At that pace a request waits 4 s for a chunk in hand and 8 s at most for a missing one, which is within players' limits, so `HandBy` and the
simulator did not have to change. A player may get ahead where that is free: by 2 s for each further chunk in hand, which holds of 6 s take back before the gap.

The price is a small buffer in the player, and a clock that the tablet can only guess. A skip inside that buffer stalled hls.js for about 4 s in two of four runs, and a
player at a higher speed must run dry. Letting it run ahead should cure both, for 15% more loss in the whole city. [waiting.md](waiting.md) has what became of that.

## With no Wi-Fi
Falling back at the last moment left no cushion. A view that is alone now reads a minute ahead.

| alone after | street evening: loss, cellular load | street power cut | plain power cut, one rung: late share |
| --- | --- | --- | --- |
| never | 0.0430, 0.1035 | 0.0527, 0.1069 | 0.0687 |
| 10 s | 0.0425, 0.1059 | 0.0510, 0.1102 | |
| **30 s** | 0.0427, 0.1043 | 0.0515, 0.1084 | 0.0702 |
| **300 s** | | | 0.0689 |

One rung got later for no less stall, so it waits 300 s. The other constants of that mode were set by reasoning from hls.js's, and not fitted.

A view used to spend all of its cushion beyond 12 s on staying in a rung. On real roads a signal fades before it is lost, so it entered the tunnel nearly empty, and stalled where direct hls.js did not.
It now keeps 40 s, and a full cushion still covers a dip to 0.75 for 30 s. With 12 Mbps for 14 s, 2.1 for 60 s and none for 40 s, hls.js stalls 0.0 s both ways, and has the largest picture for 59 s against 63 s directly. That is one run, and 40 was the only value tried.

## What real players taught us
- On patchy Wi-Fi with good cellular we lost 0.26 to 0.35, and direct hls.js 0.02. A spare copy in the lowest rung made a chunk playable, so cellular stood idle. Mending
  such chunks brought that to 0.02 to 0.09. The simulated evening hardly noticed: 0.0797 to 0.0794, and 0.0792 with a lead of 8 s in place of 5.
- On the bus, four of six lost a picture of over 1, worse than the lowest rung throughout: gaps between low chunks were filled with the largest. Capping a gap at its neighbours
  took the six from a mean of 0.99 to 0.86, and the evening from 0.0793 to 0.0791.
- ffmpeg opens the next chunk before it reads the one in hand, so it gets its headers at once. With one rung that took mpv's start from 4.7 s to 2.6.
- Shaka probes three chunks of an fMP4 title for captions. Declaring none would stop it, and hide captions that are there. Probes get the smallest rung: 4.0 s became 2.6. [waiting.md](waiting.md#starts) has the later cure.
- For rungs that can't be mixed, we first delayed each answer by the link's time. hls.js seems to have taken the delay for latency and the link for endless: it stalled 3.9 s in one run and 25.9 s
  in the next. Sending the bytes at the link's pace gave 1.6 and 0.2 s. It costs Shaka 4.7 s in place of 1.5 to 2.6, and mpv 72 s in place of 62. None matches direct.
- Then we sent a browser its header as soon as cellular began to bring the chunk, so that the wait would count as the link's time. With the body spread over 0.4 of that time, as it is,
  hls.js stalled 0.1, 0.5 and 14 s, and Shaka 7, 28 and 28 s. Over 0.1 of it, Shaka never stalled in four runs (and lost 0.81 of the picture, against 0.64 directly), but hls.js stalled 0.1, 13, 38 and 38 s:
  it asked for the largest rung again after each small chunk. Chromium seems to tell it of a header only with the body's first byte. We kept neither. Both players need early
  bytes, and those need hashes for parts of a chunk.
- ExoPlayer times the link from a header to the end of its body, so it saw only loopback, took the largest rung and stalled. Sending each body over the link's time again would delay every chunk by that. It now gets
  its header when cellular brings the first byte. On 1.15 Mbps a stand-in with its rules took the link for 1.2 Mbps, had the same rungs as directly, and never stalled. A failure after that header is a cut answer, and the next try has the cause.

## Restarts and flicking
A view needs only its manifest to stay on its version, since the player's next request says where it is. So that is all that is saved. We thought of putting the manifest's digest in the
URL and saving nothing, but then a view could not go on without a link, and any page could name an old version.

Flicking through titles stalled a start for 21 s, because each abandoned view read ahead for 20 s more on the tablet's quota. A new view now rests the earlier ones, and the slowest of 12 starts took 0.1 s.

## Roads that shared a town
`patchy` failed whenever other roads with Wi-Fi had gone before it, since their spending raised the price of cellular that its access points passed on. That is the budget at work, and the direct player has none.
With a town for each such road, all five passed in one run on a busy machine. That is an easier setting, so the shared town is back, and `patchy` can fail. `unaligned` failed in that run too: Shaka stalled 6.2 s, and 0.1 s directly.
It sees no byte until a chunk is whole and verified, so it learns of a fall late. Earlier bytes would need hashes for parts of a chunk.
