# Publishing only what plays, and making a ladder

## The problem
Titles were acknowledged that no player could finish: a web page saved as a segment, three URIs that were one file, an interstitial
left out, chunks with no sound, slides at one frame in 20 s. And a broadcast that began between key frames was refused.

## Checking a package
**Decode it all with ffmpeg.** Not tried: a package would then need ffmpeg, and ffmpeg plays through missing sound and timestamp jumps,
which are what stop a browser. **Read the framing and timestamps (chosen).** It runs on the bytes that are being hashed anyway.

The risk is refusing good packages. So a step in time may match either the playlist or the media, and a short MPEG-TS segment passes if
its continuity counters run into the next one, as they do while a screen recording stands still. Shaka Packager's 7 sample packages and 14
forms from ffmpeg pass. A playlist whose segments are all in an unknown container still passes, as it did in the last release.

The parser keeps new faults in `Playlist.Flaw` and not in its error, since it also reads the playlists of titles that are already published.

## Cutting a recording
I ruled out one ffmpeg run with `apad` from how ffmpeg works, without measuring it: a stream's end is known only at the file's end, so
the silence comes after the chunks that needed it. A filter that pads from time 0 also starts again whenever a broadcast changes its
channels. Hence three steps: survey the packets, convert each stream to a file of its own, and cut.

To tell a ragged start from damage, ffmpeg logs a mark for each frame, which places each complaint. Its progress reports come by the
wall clock, and so can't. Cover art at first gave no frames, since it has no duration: it is now looped.

## Showing a video as a player does
The header's first picture stream, at its first frame's size, was taken for the whole file. So a call that turned was stretched, a broadcast
kept its combs, and an untagged 1080-line film had a 360-line rung that players read as BT.601. The survey now decodes every frame, and reads its size, fields and colour.

| where the size changes | why, or why not |
| --- | --- |
| One ffmpeg whose filters never start again | What there was. Only `scale` takes a new size, and a deinterlacer has to come before it |
| One ffmpeg whose filters do start again | Not built. `fps` would lose the frame that it holds, which for slides of different sizes is a whole slide |
| **Two, with raw frames in a pipe** | Chosen. The first keeps no state, and the second never sees a change. Closed captions don't cross that pipe, so they [become subtitles](bugs/video-loses-its-closed-captions.md) |

A frame for each field doubles the harm of a wrong field order: my own first test file had the wrong flag, and its bar went 4 pixels back in every other frame.
So `idet` overrules a file's single flag, at odds of 10 to 1. Unflagged fields are left as they are, as players leave them, since `idet` alone can take vertical scrolling for combs.
The median step between frames gave 30 or 20 for a DVD's film, whose frames last three fields and two in turn. Timing pairs of frames gives 24.
ffmpeg scales a downmix into 16 bits so that it can't clip: a tone in the centre of 5.1 came out at -28.6 dB, and the same tone in mono at -21.0. The mix is now in floating point, with a limiter.

## Which codecs pass
I played packages of 4 s in Chromium 156 without hardware decoders, in hls.js 1.7.5 and Shaka 5.3.8.

| package | hls.js | Shaka | so |
| --- | --- | --- | --- |
| MPEG-2, MPEG-4 part 2, JPEG or VP9 in MPEG-TS | sound alone, with no error | the same | refused |
| MP2, AAC in LATM, M2TS, Matroska, FLV, `CODECS="h264,aac"` | fails | fails | refused |
| DTS or PCM in MPEG-TS | picture alone | the same | refused |
| HEVC, AC-3, E-AC-3 | fails, or picture alone | fails | a warning: they need a decoder that some devices have |
| Opus in MPEG-TS, AAC Main | picture alone; fails | plays | a warning |
| `CODECS` without the sound | plays | picture alone | a warning |
| H.264 with 10 bits, 4:2:2 or 4:4:4; VP9 and AV1 in fMP4 | plays | plays | a warning, from reading and not from trial: many tablets can't decode them |
| Variables | plays | plays | now accepted |
| A byte-order mark, Latin-1, or no `#EXT-X-ENDLIST` | plays | plays | still refused: HLS forbids the first two, and the last may be cut short |

I had expected a browser to say so when it lacks a codec. For MPEG-TS both players drop the stream silently, which is why a warning is not enough there.

## The rungs' sizes
A fixed bit rate would give a lower rung a share that varies from chunk to chunk. Each rung has a constant quality instead, corrected in up to
three tries. These are the rungs' shares of the top one for 10 s of 480x270 with heavy grain, the worst input that I found:

| rule | 1/2 | 1/4 | 1/8 |
| --- | --- | --- | --- |
| 6 steps of quality a halving, no better than 16 | 0.46 | 0.21 | 0.09 |
| A measured step, no better than 10 | 0.74 | 0.32 | 0.13 |
| And capped at its share of the top rung's busiest chunk | 0.59 | 0.32 | 0.13 |
| And a first rise of one halving at most (chosen) | 0.53 | 0.25 | 0.13 |

I first blamed the step for the 0.09. It was the bound of 16: scaling down removes grain, so the rung looked perfect while still too small.
Shaka Packager's 360-line sample clip, looped, gives 0.49, 0.25 and 0.14, and a 1080-line test pattern 0.44, 0.24 and 0.13.

A lone sound stays inside the chunks, and the top rung is still `index.m3u8`, so a view fetches one track and `--share index.m3u8=` still works.

Six cuts (two languages, subtitles, slides, late sound) played to the end at six times speed in hls.js with forced switches, in Shaka 5.3.8, and in
Chromium's own player. Both scripts showed a cue due at 5 s at 5.07 to 5.09 s. mpv on ffmpeg 5.1 listed both languages and no subtitles.

## Finding a ladder
Storing it in the manifest would leave published titles without one, and give each a new version when it is published again. The playlists, and
nearly always the keys and init sections, are inline, so it is worked out from them. A key or init section that isn't inline is compared by
its place, which can only keep apart rungs that could have been mixed.

## Codecs and containers as they stand

To publish segments that only a player of your own reads, give them an extension that HLS doesn't use, such as `.bin`. They are published unchecked, with a warning.
That goes for a test load of made-up bytes too. MP3 and AC-3 segments with no ID3 tag may keep their extension, and get the same warning.

| | picture | sound | other |
| --- | --- | --- | --- |
| Published with a warning, since only some devices play it | HEVC, VP9, AV1, other H.264 | AC-3, E-AC-3, ALAC, Opus in MPEG-TS, AAC Main or with channels in no standard layout | `CODECS` that leave out the picture or sound. |
| Refused | MPEG-1, MPEG-2, MPEG-4 part 2, VC-1, JPEG | MP2, DTS, PCM, Vorbis, AAC in LATM | Segments in M2TS, Matroska, FLV, AVI, Ogg or an MPEG program stream. `CODECS` such as `h264,aac`, or with a rarer codec than the variant has |

If a variant's `CODECS` tell players to avoid it, and another one plays, a warning is dropped and a refusal becomes a warning. Of several sounds in a segment, one that plays is enough.
