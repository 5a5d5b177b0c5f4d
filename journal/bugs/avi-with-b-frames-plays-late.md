# An AVI with a variable frame rate played late

Found by an independent test of publishing.

## How it showed

In an AVI of H.264 that began at 2.5 frames a second, all of the picture came 0.8 s after its sound. With Xvid it came up to 1.2 s late in the slow parts.

## Cause

AVI says only when a frame is decoded. With B-frames, ffmpeg shows each frame at the time of the packet that brings it out of the decoder. That is one to three frames late, which is much when frames last long.

## Fix

An AVI with B-frames is refused, with the cause, if every frame of some four in a row lasts over a twelfth of a second longer than every frame of another four. A late start or a lone gap is no change of rate.

## Tried and failed

- Taking the lag out, as measured from the first packets. This went in, and was undone when an independent test of it found three new bugs:
  - MEncoder has made up for the lag already, so its steady files came 0.13 to 0.4 s early at 15 frames a second or fewer.
  - A steady file at 15 frames a second, whose picture began 0.5 s late, was refused for a changing rate.
  - Steady files at 15 frames a second were cut to other bytes than before, so publishing again no longer mended them.
- Before that, taking the wait for the first frame as the lag. A picture that begins 1 s late then came 1 s early.
- The same rule for WMV. Its files were in step already.

## Cost

Such a file is refused even where it would have been in step, as one from ffmpeg is whose slow part comes later. A title that was published late stays so until it is exported and published again.

## A low rate

A file from ffmpeg at a low, steady rate was still late, and so was one whose slow start had under four frames. We measured 40 files: four codings, with ten patterns of frames each.

| the first frames | x264, which holds 2 back | MPEG-4 and MPEG-2, which hold 1 |
| --- | --- | --- |
| 25 a second, whatever follows | 0.08 s late | 0.04 s |
| 5 a second | 0.40 s | 0.20 s |
| 2.5 a second | 0.80 s | 0.40 s |
| one of 0.4 s, then 25 a second | 0.44 s | 0.40 s |

In all of them the lag was the time that the frames held back at the start last, and those steps came twice in the file. A picture that only begins late has its long step once.
So a file is refused if both steps are over 0.25 s. Only the writer's name hints at whether the lag has been made up for, so MEncoder's sound files under 8 frames a second are refused too.

The refusal also took MPEG-2 with no B-frames, and we had thought that wrong. But such files were exactly as late as those with B-frames, since the decoder holds a frame back in any case. Only the cause that it gave was wrong, and that is mended.

## Test

`TestOnlyAnAVIWithBFramesAndAChangingRateIsRefused`, `TestASteadyAVIWhosePictureBeginsLateKeepsInStep` and `TestAnAVIThatMayPlayLateIsRefusedForItsOwnCause`, in internal/publish/cut.
