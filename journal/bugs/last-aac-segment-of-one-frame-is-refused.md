# A last sound segment of one frame was called damaged

Found by an independent test of publishing, by a model. ad3c5b3 has it too.

## How it showed

ffmpeg cut 32 s of AAC into segments of 2 s, and the last had one frame. `publish` refused the package.

## Cause

Packed audio was known by an ID3 tag, or by two frames in a row.

## Fix

A file that is exactly one frame is packed audio too.

## Test

`TestOneWholeAudioFrameIsPackedAudio` in internal/container.

## Cost

None.
