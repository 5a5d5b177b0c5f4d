# A clip's subtitles came late

Found by an independent test of publishing, by a model.

## How it showed

In a clip that began within a cue, all cues were 3 s late.

## Cause

The first cue's time was negative, and the WebVTT muxer moved all of them to make it 0.

## Fix

Cues are listed on the file's clock by a run of their own, and placed in Go.

## Test

`clip.mkv` and `clip.mp4` in `TestEverySourceIsRefusedOrPlaysInStep`.

## Cost

A file with subtitles is read once more.
