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

## Every road, at 9669976

hls.js 1.7.5 and Shaka 5.3.8 on their default settings in Chromium, and mpv 0.35, play 60 to 120 s of one film: straight from nginx, and through a tablet with a real
origin and access points. Both have the same shaped cellular link, with a round trip of 60 ms. The rungs are 6, 3, 1.5 and 0.75 Mbps. Their pictures are tiny and padded,
so decoding costs nothing. Chromium counts a hidden picture's frames as dropped, so Shaka's ban for dropped frames is off. The test also turns off its use of Chromium's guess at the link, which the figures below had on.
One run at 9669976, on four quiet cores, in 12 minutes:

    go test -v -timeout 20m ./test/players -full -parallel 4     # -roads NAME,... picks some; -transfers logs them

Each cell has the seconds until the first picture, the seconds stalled or waited after that, and the picture lost by rungs and steps, as in `viewing_loss`.
All are read from the player's position and picture size, to about 0.1 s.

| road | hls.js direct | through the tablet | Shaka direct | through the tablet | mpv direct | through the tablet |
| --- | --- | --- | --- | --- | --- | --- |
| `steady`: 12 Mbps | 1.5, 0.1, 0.03 | 1.5, 0.1, 0.03 | 0.7, 0.1, 0.08 | 1.5, 0.1, 0.03 | 6.2, 0.1, 0.00 | 1.8, 0.0, 0.03 |
| `falling`: to 2 Mbps at 20 s | 1.5, 0.1, 0.47 | 1.5, 0.1, 0.47 | 0.8, 0.1, 0.58 | 1.5, 0.1, 0.47 | 6.2, 55.2, 0.00 | 1.6, 0.1, 0.48 |
| `tunnels`: of 8 and 20 s | 1.6, 0.1, 0.25 | 1.4, 0.1, 0.09 | 0.8, 8.9, 0.35 | 1.5, 0.1, 0.09 | 6.2, 0.0, 0.00 | 1.5, 0.1, 0.02 |
| `seeks`: two far, a skip of about 10 s, a pause of 45 s | 1.9, 5.5, 0.16 | 1.7, 3.2, 0.18 | 1.2, 9.9, 0.13 | 1.7, 5.9, 0.17 | 6.4, 10.7, 0.00 | 1.8, 5.8, 0.38 |
| `restart` of the tablet, for 2 s | 1.5, 0.1, 0.03 | 1.5, 0.1, 0.03 | 0.7, 0.1, 0.08 | 1.5, 0.1, 0.03 | 6.3, 0.1, 0.00 | 1.6, 0.1, 0.03 |
| `patchy`: Wi-Fi for 8 s in 24 | 1.7, 0.1, 0.02 | **1.6, 0.1, 0.14** | 0.9, 0.1, 0.07 | 1.5, 0.1, 0.06 | 6.3, 0.0, 0.00 | 1.9, 0.1, 0.10 |
| `patchy-falling` | 1.7, 0.1, 0.47 | 1.5, 0.1, 0.02 | 0.8, 0.1, 0.58 | 1.5, 0.1, 0.12 | 6.3, 55.9, 0.00 | 2.0, 0.0, 0.11 |
| `patchy-tunnel`: of 8 s | 1.6, 0.0, 0.14 | 1.5, 0.1, 0.02 | 0.9, 0.1, 0.29 | 1.6, 0.1, 0.10 | 6.3, 0.1, 0.00 | 1.6, 0.0, 0.02 |
| `patchy-seeks` | 1.6, 5.6, 0.16 | 1.5, 3.7, 0.28 | 0.8, 9.9, 0.12 | 1.5, 3.6, 0.26 | 6.3, 10.7, 0.00 | 2.0, 2.2, 0.38 |
| `bus`: six share patchy Wi-Fi and 12 Mbps | 2.0, 3.0, 1.00 | 1.7, 0.1, 0.53 | 1.2, 5.9, 1.00 | 1.8, 0.1, 0.65 | 15.4, 41.8, 0.00 | 2.2, 0.8, 0.91 |
| the other three, who board later | 14.4, 0.1, 1.00 | 2.3, 0.1, 0.75 | 4.1, 0.8, 1.00 | 2.9, 0.1, 0.91 | 16.6, 40.0, 0.00 | 3.3, 0.0, 0.64 |
| `fmp4`, with separate sound; falling | 1.7, 0.1, 0.47 | 1.7, 0.1, 0.47 | 1.6, 0.1, 0.64 | 1.7, 0.1, 0.48 | 6.3, 54.9, 0.00 | 2.1, 0.1, 0.47 |
| `encrypted`, a key for each rung; falling | 1.9, 0.1, 0.49 | 1.5, 0.1, 0.47 | 1.2, 0.1, 0.57 | 1.5, 0.1, 0.47 | 3.9, 52.6, 0.00 | 1.7, 0.1, 0.47 |
| `unaligned`; falling | 1.6, 0.1, 0.51 | 1.8, 0.1, 0.49 | 0.9, 8.0, 0.57 | **1.1, 4.2, 0.76** | 6.3, 53.7, 0.00 | 2.2, 52.5, 0.00 |
| `one-rung`, with a tunnel of 8 s | 2.5, 0.1, 0.00 | 2.5, 0.1, 0.00 | 2.5, 0.1, 0.00 | 2.6, 0.1, 0.00 | 2.5, 0.1, 0.00 | 2.6, 0.1, 0.00 |
| `long-tunnel`: from 5 to 30 s, before any cushion | 1.7, 20.8, 0.39 | 1.6, 21.0, 0.50 | 0.8, 51.3, 1.01 | 1.5, 21.0, 0.51 | 31.2, 0.1, 0.00 | 1.8, 21.3, 0.50 |
| `long-tunnel-fmp4` | 1.5, 21.0, 0.39 | 1.6, 21.0, 0.50 | 1.4, 42.7, 0.67 | 1.6, 15.4, 0.06 | 31.0, 0.0, 0.00 | 1.9, 21.0, 0.50 |
| `long-tunnel-encrypted` | 1.6, 20.9, 0.77 | 1.5, 21.1, 0.50 | 0.9, 51.2, 1.00 | 1.5, 21.1, 0.51 | 3.6, 22.8, 0.00 | 1.6, 21.5, 0.50 |
| `long-tunnel-one-rung` | 2.7, 21.3, 0.00 | 2.6, 21.9, 0.00 | 2.6, 49.5, 0.00 | 2.7, 21.7, 0.00 | 2.5, 20.7, 0.00 | 2.7, 22.2, 0.00 |

The aim is to start within 1 s of direct, wait no longer, lose no more and leap over nothing. A second's wait counts as a chunk's picture: direct mpv keeps its picture only by
waiting. The test allows 0.4 s and 0.02 for its sampling. The two cells in bold miss that aim. `-full` can fail on both: on `unaligned` in about half of its runs, and on `patchy` [at a raised price](../docs/performance/tablet.md#among-access-points).

On the `long-tunnel` roads the film has only to go on, since direct Shaka gives up there, and direct mpv may not start until the tunnel is over.

`make test` rides two roads of 40 s, in MPEG-TS and fMP4, and holds the tablet to the same waits and loss. Each player loses 0.60 there through the tablet. Directly, the best loses 0.67.

### Licensed films

`bench/players.sh licensed` rides 130 s with Wi-Fi for 8 s in 24, cellular of 2.5 Mbps and a tunnel of 30 s. ClearKey licences come only through access points. One run on two cores; each cell has the start, the stall and the loss.

| film | hls.js | Shaka | hls.js, not mixed | Shaka, not mixed |
| --- | --- | --- | --- | --- |
| clear | 1.7, 0.1, 0.003 | 1.7, 0.1, 0.003 | 2.2, 0.1, 0.102 | 2.0, 0.1, 0.065 |
| cbcs, one key | 1.7, 0.1, 0.003 | 1.7, 0.1, 0.003 | 2.2, 0.1, 0.084 | 2.6, 0.1, 0.397 |
| cbcs, a key for each rung | 1.7, 0.1, 0.003 | 1.6, 0.1, 0.003 | 2.3, 0.1, 0.115 | 2.5, 0.1, 1.014 |

### Unaligned rungs

| player | on `unaligned`, and on four other links |
| --- | --- |
| hls.js | It follows a fall as it does directly. On a link that is slow from the start it begins 2 s later, and loses 0.05 more |
| Shaka | It takes the wait for a slow link, and often steps down a rung too far. On `unaligned` it meets the aim in about half of the runs. On the other links it stalled up to 13 s more than directly, and lost up to 0.6 more |
| mpv | It stays in the largest rung, and starts 4 s sooner. Its start and stalls together are shorter than directly |

### Other packages

The 7 sample HLS packages of Shaka Packager were published to three origin nodes, and fetched through `roadside tablet` and one
access point, with no cellular. All 77 files came out equal.

## What a player is given

A player on loopback can't tell what the tablet holds or what lies ahead. So it is shown one variant for each of a title's [ladders](../docs/publishing.md#ladders), and the
tablet answers each request with the verified chunk of the rung that it has chosen. These playlists and chunks have the published paths, with a query `?mixed=`.

| the package has | the player gets |
| --- | --- |
| MPEG-TS rungs | each chunk as published. Only at a change of rung are a chunk's continuity counters made to run on, for which it may get up to 15 more packets on each PID |
| fMP4 rungs with one init section | each chunk as published |
| fMP4 rungs with their own init sections, in H.264 or HEVC | the largest rung's init section. Each chunk's boxes are written again, with its parameter sets before each key frame. The coded pictures are unchanged |
| such rungs under common encryption | the same, still encrypted. A chunk whose key or IV is not the largest rung's names its own. With a key for each rung, the playlist and the init section ask for all of them, and FairPlay's and PlayReady's tags are left out. Apple's players get the published playlist |
| AES-128 keys that differ by rung, in the package | each chunk encrypted again with the largest rung's key |
| separate sound and subtitles | all of them, also a group that is listed only with a smaller rung. The player chooses the codec and the language |
| [one sound at several rates](../docs/publishing.md#ladders), in several groups | the best one's playlist, mixed as pictures are. Cellular brings a rate only if it also carries the smallest picture that is listed with it |
| such rates of AAC or of one other codec that can't be mixed | a variant for each, whose `BANDWIDTH` is that sound with the smallest picture. The player chooses, and sees the link's pace. mpv, ffmpeg and any player on a tablet without cellular get only the best |
| renditions whose own sound differs in its language or its `NAME` | a variant for each, also in a title that an earlier release published |
| a variant that is sound alone | nothing of it |
| fMP4 in which `publish` has found no closed captions | `CLOSED-CAPTIONS=NONE`, unless the playlist speaks of them. Otherwise Shaka searches the middle and last chunks before it starts, and later plays those two in the smallest rung |
| renditions that `publish` has not [found alike](../docs/publishing.md#ladders) | a variant for each ladder, and it chooses among those. A chunk that came over cellular takes that link's time, with the wait for it, so that the player sees the real link. ExoPlayer has its header when that link begins to bring it. Shaka may still do worse than direct. mpv and ffmpeg never change their variant, so they are shown only the largest ladder of each language. Where MPEG-TS was published by an earlier release or can't be read, its languages are not known, and they are shown all |
