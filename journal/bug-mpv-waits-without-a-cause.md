# mpv and ffmpeg waited 2 minutes and showed no cause

Promise 4 says that a client is told promptly. It is partly fixed.

## How it showed

With the link cut, the film ended after 2 minutes, and the tablet had logged the cause first after 30 s. Nothing carried it to the player.

## Cause

ffmpeg opens the next chunk before it reads the one in hand, so it needs each header at once. And it leaves out a chunk whose status is an error. After the header, only the body is left to say anything in.

## What was tried

A stand-in server put a cause into its answer for one chunk of four, for ffmpeg 5.1.9 and mpv 0.35.1.

| where | frames of 160 | printed |
| --- | --- | --- |
| the reason of a 503, with `Retry-After` | 120 | yes, five times |
| the reason of a 200, `Warning`, `icy-name`, or an extension of a chunk's size | 160 | no |
| a 102 before the answer | ffmpeg hung | |
| `Content-Encoding` | 160 | yes, but another client would fail on it |
| `Set-Cookie` with no name, which RFC 6265 has clients ignore | 160 | yes |

ffmpeg seems to try again where a kept connection fails, so one 503 on such a connection might be printed and lose nothing. We did not rest a scene on that.
Subtitles or a picture that name the cause would be made-up bytes, which the first promise forbids.

## Fix

The header has that cookie if the tablet knows why the chunk will not come soon: no link, a refusal, or a film that has ended at a gap. The tablet's log has the cause as soon as it is known.

| real mpv, and the link is lost | mpv prints the cause | the tablet logs it |
| --- | --- | --- |
| Wi-Fi alone, with chunks in hand | when it asks for the first missing chunk, before it has run out | 1 s later |
| Wi-Fi alone, while it already waits | when the film ends | after 1 s |
| cellular, in mid-chunk | when the film ends | after 14 s |

## Test

`TestFFmpegPrintsWhyItMustWaitAsTheWaitBegins` and `TestFFmpegPrintsWhyAPurgedFilmEnds`, in tablet.

## What is left

A player that already has its headers asks for nothing more, and we found nothing in a body that it prints. mpv prints to its terminal, and not on the picture. An app around it can show `/readyz`, which names a missing link.
The passenger's page shows causes itself.
