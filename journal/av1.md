# Mixing AV1

## The problem
AV1's sizes were never mixed, since their sample descriptions differ. hls.js prefers AV1, so a title in three codecs played on the page as single renditions, chosen by the player's own guess at a link that it can't see.
Packaging the best codec thus turned off the tablet's choice of rungs.

## Options
| option | outcome |
| --- | --- |
| Copy the sequence header from `av1C` into each key frame, as for H.264 | Not needed. The binding to MP4 already requires one in every sync sample. A chunk without one is compared by its description's bytes, as before |
| Read the header with mediacommon | Its reader refuses a decoder model and a display delay. libaom writes the first with `timing-info=model`, which a test now covers |
| Our own reader of the header, up to the colour | Chosen. It gives the same traits as the other two codecs, so the rules of [mixing.md](mixing.md) hold unchanged |
| A field that only new tablets read, as for common encryption | Not needed. Release 5's tablet rewrites the fragments and leaves the samples alone, which is all that AV1 takes. It played a title that the new origin had examined |

Every frame of a mixed stream decodes in ffmpeg to the hash that it has in its own rung, and Chromium follows 90, 360, 180, 90 and 360 lines in five chunks. No hardware decoder was at hand.

## Titles that are already published
The first guess was to find them by the words of their obstacle, as for common encryption. But an obstacle names only the difference from the title's largest rendition, which in three codecs is the codec.
So a finding now marks AV1 that was read, and a title with two unmarked AV1 ladders is examined again. No other title's manifest changes. With release 5's origin replaced by this one, a title went from five ladders to three within seconds, in the same version.

## What it gains
We re-encoded three real clips, and interpolated between two CRFs to the SSIM of x264 at CRF 25.

| bytes against H.264 | bird | cartoon | street |
| --- | --- | --- | --- |
| HEVC, at the clip's own size | 1.32 | 0.98 | 1.05 |
| AV1, likewise | 1.53 | 0.78 | 1.06 |
| HEVC, scaled to 0.6 first | 0.84 | 0.77 | 0.86 |
| AV1, likewise | 0.66 | 0.56 | 0.73 |

The first two rows were a surprise. The clips are H.264 at low rates already, and we take it that x264 finds their own blocks again, which scaling prevents. So AV1 may gain nothing for an operator whose only source is such a file.
Two of the AV1 figures in the last row lie a little outside their two points.

At 0.7 of the bytes, two small street cities lost 0.002 and 0.005, against 0.049 and 0.081. That is against H.264. The page had AV1's bytes before, without the tablet's choice, and the simulator has no such player to compare with.

## Left open
An AV1 ladder has no last resort, since `publish` makes those by splicing H.264 or HEVC. VP9 could be mixed as AV1 is.
