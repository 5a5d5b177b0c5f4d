# No video is cut with ffmpeg 7 or later

Found by an independent test of the operator's tools.

## How it showed

With ffmpeg 7.1, 8.1 or 9.0, every video was refused as "damaged, or not a video".

## Cause

From ffmpeg 7, `-autoscale` takes no value, so its `0` is taken for an output file.

## Tried

`-noautoscale` gets past that. With it and ffmpeg 9.0.2, at least ten of the cutter's tests failed. Some lacked `zscale`, or could not make their input. But others measured wrong colours or a wrong shape in a cut that had succeeded, and sound files were refused since "two readings differ". A refusal is better than a wrong film, so that change was undone.

## Fix

[The cutter no longer reads its facts from the log](../ffmpeg-5-to-9.md), and the tests run with the newest release too.
