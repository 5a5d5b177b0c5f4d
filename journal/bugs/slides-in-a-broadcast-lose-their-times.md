# Slides in MPEG-TS came out of step with their sound

Found by an independent test of the clients, by a model.

## How it showed

A talk of 60 s with a slide every 4 s was acknowledged as 110 s.

## Cause

ffmpeg takes packets that are stored over 10 s apart for a jump of a broadcast's clock, and moves the clock.

## Fix

A broadcast with pauses keeps its own times if they can't be jumps: no stream goes back, and a sound runs on through all of the picture.

## Tried and left

A larger `-dts_delta_threshold`: ffmpeg still moved the clock, by its rule for steps back.

## Test

`TestSlidesInABroadcastKeepTheirTimes` in internal/publish/cut.

## Cost

None in time. Slides with no sound were left to ffmpeg, until [a later fix](silent-slides-lose-their-times.md).
