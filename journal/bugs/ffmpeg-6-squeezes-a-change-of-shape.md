# ffmpeg 6 squeezed a change of shape

Found by an independent test of the operator's tools.

## How it showed

With ffmpeg 6.1, a broadcast that went from 4:3 to 16:9 at one size in pixels was published with its second part squeezed, and exit code 0.

## Cause

That ffmpeg gives every frame the first one's shape of pixel before any filter sees it. 5.1 does not, nor does either ffprobe.

## Fix

With ffmpeg 6, ffprobe lists the shapes of the key frames, and a video that has several at one size is refused with the cause.

The first fix compared frames of all sizes. An independent test of it found that a broadcast that is 16:9 throughout, and goes from 720 to 544 columns, could then be neither published nor mended. ffmpeg 6 cuts that rightly, since it takes up a new shape with a new size.

`-nofind_stream_info`, tried so that ffmpeg 6 would know no first shape, gave no frames at all.

That refusal is gone: [each frame is now scaled by the shape that ffprobe gives it](../ffmpeg-5-to-9.md), with any release. A title that ffmpeg 6 has squeezed needs `--new-version`.

## Test

`TestASquareStaysSquareOnTheLargestCanvas`, with the newest ffmpeg.
