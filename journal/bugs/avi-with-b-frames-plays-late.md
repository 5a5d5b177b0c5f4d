# An AVI with a variable frame rate played late

Found by an independent test of publishing.

## How it showed

In an AVI of H.264 that began at 2.5 frames a second, all of the picture came 0.8 s after its sound. With Xvid it came up to 1.2 s late in the slow parts.

## Cause

AVI says only when a frame is decoded. With B-frames, ffmpeg shows each frame at the time of the packet that brings it out of the decoder. That is one to three frames late, which is much when frames last long.

## Fix

An AVI with B-frames is refused, with the cause, if every frame of some four in a row lasts over a twelfth of a second longer than every frame of another four. A late start or a lone gap is no change of rate. Every other AVI is cut as it always was.

## Tried and failed

- Taking the lag out, as measured from the first packets. This went in, and was undone when an independent test of it found three new bugs:
  - MEncoder has made up for the lag already, so its steady files came 0.13 to 0.4 s early at 15 frames a second or fewer.
  - A steady file at 15 frames a second, whose picture began 0.5 s late, was refused for a changing rate.
  - Steady files at 15 frames a second were cut to other bytes than before, so publishing again no longer mended them.
- Before that, taking the wait for the first frame as the lag. A picture that begins 1 s late then came 1 s early.
- The same rule for WMV. Its files were in step already.

## Cost

Such a file is refused even where it would have been in step, as one from ffmpeg is whose slow part comes later. A title that was published late stays so until it is exported and published again.

## What is left

A file from ffmpeg at a low, steady rate is still late: 0.8 s at 2.5 frames a second. So may one be whose slow stretch has under four frames. Only the writer's name hints at whether the lag has been made up for, and to refuse all of them would refuse MEncoder's sound files too.

An independent test of the refusal found that it also takes MPEG-2 with no B-frames, since ffprobe reports a delay for that too. Such a file had been at most one frame late. No fix has been tried.

## Test

`TestOnlyAnAVIWithBFramesAndAChangingRateIsRefused`, `TestASteadyAVIWhosePictureBeginsLateKeepsInStep` and `TestKnownIssueASlowAVIWithBFramesPlaysLate`, in internal/publish/cut.
