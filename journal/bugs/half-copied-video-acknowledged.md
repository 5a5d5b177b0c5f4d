# Half a video was acknowledged as the film

Found by an independent test of publishing, by a model.

## How it showed

`half-copied-video-acknowledged`: an MXF and an AVI whose second halves were zeros, as an unfinished copy to a share leaves them, became titles of 10 s for 20.

## Cause

The length was taken from the packets alone, and ffmpeg reads these formats to their last packet without complaint.

## Fix

A file that ends over 2 s before the length in its header is refused. That length is the picture's own, or the file's where no other stream could outlast it. For AVI it is the count of frames, since ffprobe scales a short file's duration down.

## Tried and left

A second test broke the first fix both ways.

- `whole-video-refused-as-half-copied`: fragmented MP4 and WMV give the time of the end as their duration, and a WMV doesn't say how long its last slide is shown. The picture's start is now taken off, and the longest hold of a frame allowed for.
- `incomplete-reels-dash-or-wmv-acknowledged`: a missing reel or DASH segment was passed over, a list of reels counted as a capture that may end raggedly, and ffprobe hides that a WMV is short. Each is now refused, the last by the size in its header.

## Test

`TestAHalfCopiedVideoIsRefused`, `TestAWholeVideoIsNotTakenForHalfOfOne` and `TestAVideoThatLacksAPartIsRefused` in internal/publish.

## Cost

A whole file whose header overstates its length by over 2 s is refused too, until it is remuxed.
