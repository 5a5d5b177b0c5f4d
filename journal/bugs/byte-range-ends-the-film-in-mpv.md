# A gap of 60 s ended a title of byte ranges in mpv

Found by an independent test of the tablet's changes, by a model.

## How it showed

With mpv's limit of 60 s and 95 s out of range, ffmpeg decoded 432 frames of 480.

## Cause

mpv gives a chunk up after 60 s without a byte. Filler can't go into a byte range, subtitles or packed audio, and none was sent after a restart.

## Fix

Such an answer is chunked, and every 30 s it gets one leading zero of its first piece's size. That is a byte on the socket, and none of the body.
Both kinds go on after a restart, unless the kept request says that the chunk may have begun.

## Test

`TestFFmpegHearsFromTheTabletWhileAByteRangeWaitsAlsoAfterARestart` in tablet.
Under `-race` it also showed an older fault: filler and the note of a counted chunk could write one map at once, which can end the process. The filler now stops first.

## Cost

ffmpeg's answer for a range that is not yet held has no `Content-Length`, and closes its connection. The zeros go past net/http, so a program that serves `Handler` on its own listener sends none.
