# A joined part of a frame or two was lost, or froze the film

Found by an independent test of publishing, by a model.

## How it showed

In Matroska and WebM, such a part took the place of the film's own frames, or was dropped.
In MPEG-TS and MPEG-PS, a film of 3 s and one frame came out as 6 s, half of it frozen. Two longer parts of MPEG-TS with AC-3 could do so too.

## Cause

A step back of up to two frames passed for jitter. In a broadcast, ffmpeg moves the clock on a second time if a late packet of one part comes after the first of the next.

## Fix

The bytes before each picture whose time has passed are searched for a video's opening, as those after the last packet are.
A broadcast whose clock goes back is refused if it comes out longer than its parts, by over 2 s for each join.

## Test

`TestAJoinedPartOfAFrameOrTwoIsRefused` and `TestAJoinedBroadcastGetsNoFrozenStretch` in internal/publish.

## Cost

Those bytes are read once more. At a join of MPEG-TS or MPEG-PS, a frame or two could still be lost, and up to 2 s for each join be frozen, until [a later change](../accounting-for-a-video.md).
