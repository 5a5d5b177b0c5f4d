# mpv skipped a held chunk whose viewing time could not be saved

A lead from an independent test, by a model. Another model showed it on real processes.

## How it showed

The tablet's spool was read-only for 85 s. mpv left out 4 s of a film of 60, ended it at 28 s, and exited 0. With byte ranges it left out the same 4 s, and played on.

## Cause

A published chunk that was held got a header with its length, since it was thought to need no wait. Such an answer can take no beats, so mpv gave it up after 60 s.
But a chunk is given only once its time is saved, and a held one may also turn out to be damaged.

## Fix

Every answer to ffmpeg that can take beats has no length, as those for mixed chunks and missing ones had. The test of whether a chunk is held is gone.
In both runs mpv then showed the whole film. ffmpeg decodes the same frames as before from MPEG-TS and fMP4, whole or in byte ranges, and from AES-128.

## Test

`TestFFmpegIsKeptWaitingForAHeldChunkWhoseTimeCantBeSaved` in tablet.

## Cost

mpv and ffmpeg get no `Content-Length` for a held chunk either, and each byte range takes a connection of its own, to the tablet.
