# A DASH list under a BaseURL lost its first segment

Found by a reading of the change that refuses such lists, by a model, and shown with ffmpeg.

## How it showed

A film of 8.4 s with a `SegmentList`, `startNumber="1"` and a `BaseURL` was acknowledged as 7.4 s.

## Cause

ffmpeg skips as many segments as that number. The check looked for the list's names beside the manifest, found none of them opened, and took the stream for one that was not chosen.

## Fix

A name, with its stream's `BaseURL`, counts as opened in any folder. The first fix left that out, and an independent test of publishing found `dash-sound-loses-a-segment-beside-like-names`: the picture's segment stood in for the sound's. `TestOneStreamsSegmentDoesNotStandInForAnothersOfTheSameName` shows it.

## Test

`TestDASHWhoseListWouldLoseItsFirstSegmentIsRefusedUnderABaseURL` in internal/publish.

## Cost

Such a package must be joined into one file.
