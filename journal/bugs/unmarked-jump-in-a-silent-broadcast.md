# An unmarked jump froze a silent broadcast

Found by the model that wrote [the rules](../accounting-for-a-video.md), which listed it as left.

## How it showed

Silent MPEG-TS of 3 s, whose clock jumped by 60 s, was published with the gap as a frozen stretch.

## Cause

A gap with no mark and no sound was guessed to be a pause, for the sake of slides.

## Fix

It needs `--pauses`, unless the file marks another gap as a jump, and so shows that it marks them. The test that required the guess now requires the refusal, and the same length with the flag.

## Test

`TestAGapWithNoMarkInASilentBroadcastMayBeAPauseOrAJump`.

## Cost

Silent slides in MPEG-TS with uneven pauses of over 10 s need `--pauses keep`.
