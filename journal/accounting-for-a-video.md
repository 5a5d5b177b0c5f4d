# Accounting for every byte, frame and stream of a video

## The problem

ffmpeg exits with 0 on half a file, on bytes that it never read, and on frames that it dropped. Each such loss had been met with a guess of its own:
a search of the tail for nine kinds of opening, a step of "20 times the usual", 2 s of slack for each join, a slip of up to 2 s, a second picture that
ran beside nine tenths of the first. Independent tests, by models, still got these acknowledged:

| file | published as |
| --- | --- |
| MPEG-TS of 20 s, cut in half | 10 s |
| DASH of 160x90, 320x180 and 640x360 | 160x90 |
| Silent slides with fades, 24.4 s | 12.44 s |
| A frame every 2 s, and a jump of the clock, 40 s | 71 s |
| MPEG-PS and then Y4M, 4 s | 2 s |
| MPEG-PS of 0.08 s and then 3 s | 3.00 s |
| Subtitles that are pictures, TTML, a second angle | Without them, and with a warning |

Whole DASH with a WebVTT file or DRM was called damaged.

## The choice

Three rules, each in one file of internal/publish/cut. Where a file doesn't settle one, it is refused, and a flag gives the operator's word.

| rule | file | flags |
| --- | --- | --- |
| A file is one container, from its first byte to its last | extent.go | `--capture`, `--ignore-trailing-bytes` |
| Each frame is published at the time that the file gives it | clock.go | `--pauses`, `--drop-late-frames` |
| Each stream is published, or is a lesser copy of the picture | streams.go | `--leave-out` |

A flag holds for a whole release, so each is narrow: `--capture` doesn't pass a file that misses its recorded length, and `--leave-out` names kinds.
No flag turns a check of another rule off.

The first rule follows the container's own sizes, which takes about ten lines a format. With the choice of picture and DASH's causes, the code grew by about 520 lines,
though the guesses went. Going by ffprobe's last packet alone is shorter, and is kept for rare formats, but can't tell an MP4's index from a second video, or see a last box that is cut short.

The cut's recipe is unchanged, since a new one would make a new version of every video. Of 21 ordinary files, 19 gave the same first chunk as before. The other two showed faults, since mended: H.264 in MPEG-PS times few of its packets, and a `#` in the path of DASH was called damage.
`--new-version` cuts again a video that was published wrongly. Without it, a second cut of one source that differs is refused: it used to become a version unasked, and left the lost chunk missing.

## What a cut between packets shows

Files of 4 s at 160x96, cut at 25 random multiples of 188 bytes:

| file | a unit lacks packets | a hole among the last frames, or a full last packet of HEVC | the decoder complains | passes |
| --- | --- | --- | --- | --- |
| H.264 and AAC | 9 | 12 | 3 | 1 |
| MPEG-2 and MP2 | 14 | 0 | 10 | 1 |
| H.264, silent | 0 | 17 | 4 | 4 |
| H.264, silent, no B-frames | 0 | 0 | 20 | 5 |
| HEVC, silent | 0 | 21 | 0 | 4 |

Those that pass show no sign that we know: a cut between two frames leaves what a shorter film would be. Frames here have few packets, and at 5 Mbps about 130, so far fewer cuts fall there.
To refuse all MPEG-TS without `--capture` would close that, but whole files would then need the flag too, and it would protect nobody.
ffmpeg's HEVC decoder doesn't complain of half a frame, so a full last packet counts instead. One whole HEVC file in 184 that ends in picture is refused for that.

## Tried and left

- **Sizes alone, to tell a copy of the picture from another.** A signer's inset is smaller too. Pictures are compared as thumbnails instead. At 32x18 a true copy of 48x28 had only 31 dB, and at 16x9 39.
  At 16x16, unrelated test patterns had 6 to 10 dB, a crop of the same one 19, and black against dark grey 25. The line is 32.
  Two pictures of one size are never copies outside DASH, since words on one don't show in a thumbnail. A smaller one that comes before the default one is a preview, by the file's own word.
- **Closing a marked gap of 6 s with ffmpeg's threshold at half of it.** ffmpeg then took the decoder's lead of 4 s for a jump too, and 40 s became 44. The threshold is nine tenths of the least jump.
- **Leaving all jumps to ffmpeg**, and checking the result. It moves all streams by the first packet after the jump, so a frame is often crowded out: a test's splice had frames at 7.905 and 7.941 s, at 10 a second, and had passed unnoticed.
  The check then made ordinary splices need `--drop-late-frames`: that one, for 1 frame of 160, and two of six others, for 3 of 200 and 3 of 60. See [below](#splices).
- **Allowing `.vtt` in DASH, and no more.** The film then ended at the last cue: ffmpeg's reader ends all streams with the first that ends. So a shorter sound had been taking up to 2 s off the picture. Each stream now has its own input.
- **Leaving zeros within a container to the decoder.** It found them in MP4, Matroska and WebM. An AVI or WMV of 6 s whose last fifth was zeros passed, within the 2 s that a header may be off, and so did a last DASH segment of zeros. Each is now refused.
- **Vorbis reels, by their codebooks alone.** The whole header's checksum replaces 44 lines. Reels that differ only in their encoder's name are now refused.

## Splices

| option | why not |
| --- | --- |
| The parts as reels, by byte ranges | Near a splice, one part's sound may come after the next one's picture. Reels must also be alike, and a broadcast may change its size and channels |
| Shift the frames in ffmpeg's filters | They start again at a change of size, so they can't count frames, and times don't tell overlapping parts apart |
| **Patch the times in a copy** | Chosen. It costs the film's size on the disk, and a second survey |

splice.go gives each unit to the part whose picture is nearest in time, and starts each part when every stream of the one before has ended, rounded up to a frame.
The copy is probed and surveyed like any file, and is used only if it has no jump left and as many frames. It is made only for MPEG-TS whose jumps are all marked, and only if ffmpeg's
own closing would lose a frame or fail its check, so every other video is cut as before. A spliced file within an `.ffconcat` list, and joined MPEG-PS, are still refused if they would lose one.

## The rules as they stand

| file | flag | which |
| --- | --- | --- |
| It stops within a packet or frame, ends in zeros, or lacks its closing part (Ogg, MXF, Matroska, fragmented MP4). A numbered DASH stream ends early | `--capture` | Takes it as far as it goes, with up to 24 ragged frames. A file that misses its recorded length or size is still refused, unless it is fragmented MP4 |
| More than zeros or a tag of 512 bytes follow its container, as when videos are joined with `cat` | `--ignore-trailing-bytes` | Leaves those bytes out. To keep all parts, publish them as an `.ffconcat` list |
| Its clock goes back for over 2 frames, or closing a jump that has no discontinuity flag would lose one | `--drop-late-frames` | Leaves out the frames whose time has passed |
| MPEG-TS or MPEG-PS has a gap that could be a pause or a jump, or has an unmarked jump beside a pause, or would freeze at one | `--pauses keep` or `close` | Holds the picture through every gap, or closes those of over 10 s |

In MPEG-TS and MPEG-PS, a step back is a jump, and is closed. So is a gap of over 1 s at a discontinuity flag or a broken counter, unless sound plays in it.
Other gaps are pauses, if they last up to 10 s, or have sound. Later rules are in [following each stream](following-each-stream.md).

| file | why |
| --- | --- |
| Damage that ffmpeg reports, but in a capture's first 24 frames. An end over 2 s before the one in the header. Uncompressed YUV frames that are all zeros | It is damaged or half copied |
| An `.ffconcat` list with a file that would be refused by itself, or that differs from the first: in a stream that the first lacks, or in coding, unit of time, sample rate, channels, Vorbis header, language, turn or crop. Or one whose picture comes out otherwise in the list than alone, as HEVC of another size does, or HDR after SDR in WebM | ffmpeg reads each with the first one's header. Convert them alike. MP4s of two frame rates mostly differ in their unit of time |
| DASH whose segments are byte ranges, or a `SegmentList` of which ffmpeg skips some, as it does with `startNumber="1"` | ffmpeg can't read it whole. Join its files into one MP4 |
| DRM. DASH that is live, is on a server, or has a text set in a file other than WebVTT or MP4 | ffmpeg can't read it |

## What is left

- MPEG-TS, MPEG-PS, FLV, live WebM, GIF or a bare stream that stops exactly between frames passes, unless it misses a recorded length by over 2 s.
- Bytes after a bare H.264 stream are part of its last frame to ffmpeg, and pass if such a stream could hold them.
- MPEG-TS that is joined with `cat`, with no discontinuity flag, is mostly refused for its broken counters, as before. An `.ffconcat` list publishes it.
- A DASH manifest that ffmpeg wrote is the same for 8.00 and 8.04 s, so a lost last segment that short doesn't show.
