# Slides in Ogg ran ahead of their sound

Found by an independent test of publishing, by a model.

## How it showed

Three slides of 14 s passed in 3 s.

## Cause

ffmpeg closes steps of over 10 s in Ogg, as in MPEG-TS. It was told not to only for broadcasts.

## Fix

It is told so for every format, and each frame must [have a packet at its time](../following-each-stream.md).

## Test

`slides.ogv` in `TestEverySourceIsRefusedOrPlaysInStep`.

## Cost

None.
