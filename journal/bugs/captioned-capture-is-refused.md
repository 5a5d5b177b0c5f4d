# A captioned capture of a broadcast was refused

Found by an independent test of recent fixes, by a model. No release had it.

## How it showed

MPEG-2 with CEA-608 that began between key frames, as a tuner's recording does, was refused for captions that would be lost.

## Cause

The decoder gives the captions of the frames that it skips to the next one: 780 bytes, where a frame has 60.
They crossed a tiny H.264 picture, where their count has five bits, so 12 bytes came back. The earlier tests began at a key frame.

## Fix

x264 writes all the bytes, so they are read from its units by size, without a decoder.
At a ragged start the skipped frames' captions are then dropped: they come in stored order, which jumbles their letters.

## Test

`TestARecordingThatBeginsBetweenKeyFramesKeepsItsCaptions`.

## Cost

A caption that was sent before the first whole frame is missing, or lacks its start.
