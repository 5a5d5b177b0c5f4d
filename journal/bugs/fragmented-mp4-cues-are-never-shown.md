# The cues of a fragmented MP4 were never shown

Found by a model that tried other forms of the faults in [following each stream](../following-each-stream.md).

## How it showed

Each cue ended when it began.

## Cause

ffmpeg gives those packets no duration.

## Fix

A cue with none lasts until the next packet of its stream.

## Test

`fragments.mp4` in `TestEverySourceIsRefusedOrPlaysInStep`, which checks how long each cue is shown.

## Cost

None.
