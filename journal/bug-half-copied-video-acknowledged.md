# Half a video was acknowledged as the film

Found by an independent test of publishing, by a model.

## How it showed

`half-copied-video-acknowledged`: an MXF and an AVI whose second halves were zeros, as an unfinished copy to a share leaves them, became titles of 10 s for 20.

## Cause

The length was taken from the packets alone, and ffmpeg reads these formats to their last packet without complaint.

## Fix

A file that ends over 2 s before the length in its header is refused. That length is the picture's own, or the file's where no other stream could outlast it. For AVI it is the count of frames, since ffprobe scales a short file's duration down.

## Test

`TestAHalfCopiedVideoIsRefused` in internal/publish.

## Cost

A whole file whose header overstates its length by over 2 s is refused too, until it is remuxed.
