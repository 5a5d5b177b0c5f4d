# A video that followed a bare stream was dropped

Found by the model that wrote [the rules](../accounting-for-a-video.md), which listed it as left.

## How it showed

H.264 with another video appended was published as the H.264 alone.

## Cause

A bare stream has no sizes, so ffmpeg takes what follows for part of the last frame.

## Fix

Such a stream can't hold three zeros that lead to no start code, nor another format's start code, and the containers that we tried begin with one of those. The stream ends there, and the rest needs `--ignore-trailing-bytes`.

## Test

`TestAVideoThatFollowsABareStreamIsRefused`.

## Cost

A bare stream is read once more.

## Raw video

Raw video with no zeros holds nothing that a frame could not, and ffmpeg doesn't say how much of a frame it used. A search for Y4M's signature would miss video with no header.
So the stream is decoded with and without its last 512 bytes. If the pictures are the same, and the decoder complains of neither, those bytes were no part of a frame, and the file needs the same flag. A tail that is filler, or has a start code, is not tried.

That costs two more decodings of a bare stream. `TestRawVideoAfterABareStreamIsRefused` and `TestABareStreamMayEndInALargeFrameOrInFiller` test it.
