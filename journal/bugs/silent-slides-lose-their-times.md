# Silent slides in MPEG-TS lost their times

Found by an independent test of publishing, by a model.

## How it showed

Five slides, 12 s apart, were acknowledged as 0.2 s. With B-frames they came out too long, or some were left out.

## Cause

ffmpeg takes a step of over 10 s for a jump of the clock. A broadcast [kept its own times](slides-in-a-broadcast-lose-their-times.md) only if a sound ran through it.

## Fix

It also keeps them if no stream goes back, all are on one clock, and the only long steps are in a stream that pauses after most of its packets.

That fix caused `slow-capture-freezes-at-a-clock-jump`, which an independent test of publishing found, by a model: a capture with a frame every 2 s, whose clock jumped 10 minutes, was acknowledged as 616 s for 40. A step of over 20 times the usual is a jump again, as in ad3c5b3. `TestAJumpOfASlowCapturesClockIsNoPause` shows it. A shorter jump among slides still shows as a pause, where ad3c5b3 closed it.
That in turn caused `narrated-slides-lose-their-times`, so it now holds only with no sound. `TestNarratedSlidesKeepALongPause` shows it.

## Test

`TestSlidesWithNoSoundKeepTheirTimes` in internal/publish/cut.

## Cost

A real jump forward among silent slides was shown as a pause, and slides with fades lost their pauses of over 10 s. Since [a later change](../accounting-for-a-video.md), the marks in MPEG-TS decide.
