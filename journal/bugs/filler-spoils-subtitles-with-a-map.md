# Subtitles with an init section were sent MP4 filler

Found by an independent test of the tablet, by a model.

## How it showed

`filler-spoils-subtitles-with-a-map`: after a tunnel, a WebVTT segment came with a `free` box before it.

## Cause

Any segment with an init section was taken for fMP4.

## Fix

The init section says which container it is. Where it can't be read, the segment's name does.

## Test

`TestSubtitlesGetNoFillerAndAreNoViewing` in tablet.

## Cost

None.
