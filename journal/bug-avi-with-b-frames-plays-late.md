# An AVI with a variable frame rate played late

Found by an independent test of publishing.

## How it showed

In an AVI of H.264 that began at 2.5 frames a second, all of the picture came 0.8 s after its sound. With Xvid it came up to 1.2 s late in the slow parts.

## Cause

AVI says only when a frame is decoded. With B-frames, ffmpeg shows each frame at the time of the packet that brings it out of the decoder. That is one to three frames late, which is much when frames last long.

## Fix

In a file that ffmpeg wrote, the lag is the same throughout, and the first packets give it. It is taken out of the picture. Other writers, and Xvid, store frames so that the lag changes with the rate. Such a file is refused if its rate changes, as is one with a lag in a list, whose files share one filter.

A lag of up to 0.13 s is left, so that ordinary files give the same bytes as before, and publishing again still mends them.

## Tried and failed

- Taking the wait for the first frame as the lag. A picture that begins 1 s late then came 1 s early. The wait now counts only if the first frames last as long.
- The same rule for WMV. Its files were in step already.

## Cost

Some files that were published late are now refused, among them Xvid at a steady 5 frames a second. A title that was published late stays so until it is cut again.

## What is left

The file has no times for its last one or two frames, so ffmpeg shows those straight after the one before.

## Test

`TestAnAVIWhoseFramesAreReorderedKeepsInStep`, `TestAnAVIWhoseTimesCanBeReadInTwoWaysIsRefused`, `TestAListIsRefusedIfAFileWouldBeLateInIt`
