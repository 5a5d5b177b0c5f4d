# Which rungs may be mixed

## The problem
The tablet mixed any renditions whose playlists had the same chunk times and `CODECS`. A playlist says little, and need say nothing but `BANDWIDTH`.
Packages that play from a plain server came out of the tablet with 44.1 and 48 kHz sound in one variant, with other PIDs, with clocks 1.4 s apart, with a change of
rung between key frames, or with a sound-only variant as a rung. A player resets its demuxer and decoders when it changes variant. Within one variant it has no reason to.

There were also two meanings of "ladder". The planner went by chunk times alone, and the tablet split that set further. So the planner could count on a
smaller rung that no tablet would step down to.

## Options
Only the last was built.

| option | why not |
| --- | --- |
| Compare more attributes of the playlists | No attribute has PIDs, clocks or key frames, and nearly all are optional |
| The tablet compares each chunk as it arrives | It has shown the variants by then, and has paid for the chunk. The planner would know nothing |
| Rewrite PIDs and timestamps in the tablet | That mends two differences out of about twenty |
| Keep each chunk's description in the manifest, and decide when reading it | The origin and tablets of different releases would decide differently, and a view can't start without its manifest |
| Decide once, from every chunk, and keep only the verdict | Chosen. It is two numbers and a reason for each rendition |

A rung is compared with its ladder's largest, chunk by chunk. Then any change between two chunks of the mixed stream is one that the largest rung has too, which also
covers advertisements with other settings. What can't be read is not mixed. That costs the ladders of titles under `AES-128` with a key server, which used to be mixed unseen.

A rendition with one chunk that begins between key frames leaves the ladder whole. Changing rung only at the others would need the fetcher, the planner and the simulator to know of such points.

H.264 profiles used to be let differ, since each key frame restates them. We now keep them apart: a Baseline rung is there for a device that can't decode the others.

`BenchmarkExamine`, one core of an AMD EPYC, chunks of 0.7 MB:

| | MB/s |
| --- | --- |
| MPEG-TS | 2,260 |
| fMP4, growing the buffer sample by sample | 230 |
| fMP4, sizing it first. The tablet's `Restate` shares that code | 1,750 |

mediacommon reads the parameter sets. It can't read HEVC with long-term reference pictures or with profiles for sub-layers, so those are not mixed.

## Sound groups
Only the largest rung's lines were kept, so AAC that was listed with a small rung alone was lost, and Chromium was left with AC-3. Such a group is now listed again with the
whole ladder, under the largest rung's `BANDWIDTH`. With its own lower figure, a player that the tablet keeps waiting would flee to it. We played both shapes, AC-3 with AAC and
AAC with AAC, for 15 s in hls.js, Shaka and mpv: each reached 14.5 s or more, in the largest picture.
For two rates of one codec that was wrong: the playlist's order then chose the sound. [sound.md](sound.md) has what replaced it.

## Continuity counters
Each rung of MPEG-TS has its own count, so a change of rung broke RFC 8216, section 3. With `-fflags discardcorrupt` ffmpeg dropped a frame at each.

| option | outcome |
| --- | --- |
| `#EXT-X-DISCONTINUITY` before every chunk | Not built. The playlist can't know where the rung will change, players reset at each, and separate sound would need the same tags |
| A packet with the discontinuity flag on each PID | Not built. Demuxers accept it, but the RFC asks for counters that run on, and on the clock's PID it also declares a new time base |
| Even out the counters when a video is cut | Not built. It does nothing for packages, or for titles that are already published |
| Every chunk counts from 0 to 15 | Built first. It needs no state, and takes 7.3 ms for 4.4 MB. But then no mixed chunk has its published hash, even in a view that never changes its rung, and a program may check just that |
| Only the chunk at a change is spliced | Chosen. Reading a chunk's counters takes 1.0 ms, and a splice 5.3 ms (`BenchmarkReadEnds`, `BenchmarkSplice`) |

A splice begins with the neighbour's counters and ends with the chunk's own, so the next is as published again. That takes up to 15 more packets on a PID. For a stream, the last bytes of one packet get a packet each.
A table is repeated, since hls.js reads any packet on PID 0 as the start of one. After a seek back the later neighbour may have gone out first, so either end can be fitted. The counters are saved with [the body](one-body.md).

## The rung that is counted
Renditions that can't be mixed are ladders of one rung, so all counted as rung 0, and a catalogue with DRM seemed to play in the full picture. A rank among all renditions by bytes would call a second language or codec
a smaller picture. So a rendition ranks among those of its own language, codec and range, and no higher than its declared size puts it. Two languages of unread MPEG-TS with no `LANGUAGE` still rank as one.

## Titles that are already published
Their manifests have no findings, so they are not mixed. Publishing them again would need the sources, and a new version has new track IDs, which places the whole catalogue again.
So the origin examines them, and gives the same version a manifest with findings. Track IDs don't cover the findings. The former manifest gets a record of its own under the version,
which older nodes keep, back up and purge like any other.

The fleet's digest of the catalogue ignores ladders, on purpose. Otherwise each of thousands of examined titles would set off a plan in which the others have no ladder yet.

## The rules as they stand

Each chunk of a rung must be alike to the largest rung's:

| in | must be the same |
| --- | --- |
| The playlist | Chunk times, within 45 ms, and discontinuities. The sound's `CODECS`, where both declare it and the sound is in the chunks |
| Streams | The container, and the streams' codecs, IDs and order. Their languages, as the chunks, init sections or playlist give them, and the `NAME` of their own sound, which alone tells a commentary. In MPEG-TS, the program's tables. In fMP4, timescales and edit lists |
| Clocks | The first timestamp: within 45 ms for the picture, and 100 ms for sound. The frame rate, within 2% |
| Picture | Profile, bit depth, chroma format, colour, HDR metadata, interlacing, rotation, stereoscopic packing, and whether it has closed captions. Pixel shape and aspect ratio, within 2% and two pixels. The size may be smaller |
| Sound | Codec, sample rate and channels. In fMP4, all of the description of any sound but AAC and MP3 |
| Encryption | For `SAMPLE-AES` in MPEG-TS, the key and IV. `AES-128` and `AES-256` keys in the package may differ. For common encryption, the scheme, and the key tags and headers apart from their key IDs. FairPlay's and PlayReady's count only where there is no other |

These are never mixed:

- A rendition in which any chunk but the first doesn't begin with an IDR picture and its parameter sets. x265 needs `open-gop=0`.
- `AES-256-CTR`, `AES-256-GCM`, and whole segments whose key is on another server.
- Common encryption whose key changes without a new init section, and rungs whose playlists give different keys themselves (`KEYFORMAT="identity"`).
- Containers other than MPEG-TS and fMP4, and MPEG-TS with `#EXT-X-MAP` or a picture that is not H.264 or HEVC.
- VP9 renditions with different sample descriptions, as other sizes have. AV1 is mixed since [av1.md](av1.md).
- The renditions of a title that has camera angles.

A variant whose chunks hold only sound is no rung, whatever the playlist declares.

Separate sounds in different groups are mixed by the same rules, if they have one `LANGUAGE` and one `NAME`. A packager's own `audio_0` or `stream_0` counts as any
other such name, for a group's only sound in that language. A title that an earlier release examined leaves them [to the player](../docs/tablet.md#ladders).

A manifest without findings has a ladder of one rung for each rendition, so nothing of it is mixed. The same goes for common encryption that an earlier release examined. The origin examines such titles by itself,
highest forecast first, one chunk at a time on each node, and logs `examined a title's renditions` for each. A node that is down leaves its share until it is back.
The title keeps its version, its track IDs and its copies. New views have the ladder at once, and a plan follows.

## Left open
Common encryption is mixed since [licensed-films.md](licensed-films.md), and video files are no longer cut to MPEG-TS.

ExoPlayer's MPEG-TS reader is reported to take the picture's size from the first chunk. We had no device to try. A note in the docs left the default broken, so the tablet now
gives that player the published playlist, by its `User-Agent`. Beginning each of its views with the largest rung would keep the mixing, but slows every start, and a seek may undo it.
