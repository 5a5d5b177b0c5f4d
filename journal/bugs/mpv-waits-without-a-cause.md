# mpv and ffmpeg waited 2 minutes and showed no cause

Promise 4 says that a client is told promptly.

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

| with that alone: real mpv, and the link is lost | mpv prints the cause | the tablet logs it |
| --- | --- | --- |
| Wi-Fi alone, with chunks in hand | when it asks for the first missing chunk, before it has run out | 1 s later |
| Wi-Fi alone, while it already waits | when the film ends | after 1 s |
| cellular, in mid-chunk | when the film ends | after 14 s |

## A link that fails during the wait

We had thought that ffmpeg needs each header at once. But while the chunk before is missing, it has nothing to read anyway. So the tablet keeps the next header back until that chunk has come,
or a cause is known, or 30 s have passed. ffmpeg doesn't open an encrypted chunk ahead, so there the chunk's own header waits. Cellular that stops in mid-chunk counts as a cause after 2 s.

An independent test then found that a restart began those 30 s again, so mpv timed out after 60 and skipped a scene. A resumed request's header now goes at once, which `TestAHeaderThatWasHeldBackGoesAtOnceAfterARestart` shows.

ICY metadata is a way into the body, but a client that sends `Icy-MetaData` and doesn't strip it would get wrong bytes. It was not tried.

VLC was seen to exit 0 in an outage of 55 s. By its source it never asks for a chunk again, so it now waits 2 minutes and not 30 s, and its answer outlasts a restart. Only a stand-in was run.

## The exit code

A stand-in server failed the last two chunks of four. ffmpeg, also with `-xerror`, and mpv exited 0 after each of these: a 503, a 403, a cut body, a reset, a negative size of a piece, and a missing init section.

## Test

`TestFFmpegPrintsWhyItMustWaitAsTheWaitBegins`, `TestFFmpegPrintsWhyAPurgedFilmEnds`, `TestVLCIsKeptWaitingForAChunkThatMayYetCome` and the three that begin with `TestFFmpegPrintsWhyItWaits`, in tablet.

## What is left

The exit code, which `TestKnownIssueFFmpegExitsWithSuccessFromAFilmThatIsCutShort` shows. No header follows a film's last chunk, so a link that fails in the wait for that one still goes untold. mpv prints to its terminal, and not on the picture. An app around it can show `/readyz`, which names a missing link.
The passenger's page shows causes itself.
