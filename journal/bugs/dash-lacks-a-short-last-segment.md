# DASH that lacked a short last segment was acknowledged

Found by an independent test of publishing, by a model.

## How it showed

A package of 8.04, 8.08 or 8.12 s, with numbered segments of 2 s, was published without its fifth. With a `SegmentTimeline` it was refused.

## Cause

ffmpeg writes the length in tenths of a second, so a segment may be missing if it begins within a tenth of the end. That included a whole tenth.

## Fix

It must begin less than a tenth before the end, so the package of 8.12 s is refused.

## Tried and left

No fix is possible for the other two. Their manifests give 8.0 s, as does that of a whole film of four segments, and name no last segment.

## Test

`TestDASHThatLacksATenthOfASecondIsRefused` in internal/publish.

## Cost

A stream that is a tenth of a second shorter than the manifest says, and so has a segment fewer, is refused, as a shorter one was.

`dash-with-a-shorter-sound-is-called-damaged`, found by an independent test of publishing, by a model, is the other side of it. A sound that ends just before a segment's boundary, where the picture goes on, has a segment fewer, and is refused as ad3c5b3 refused it. The manifest gives one length for all streams, so accepting it would accept a lost segment. Since [a later change](../accounting-for-a-video.md), `--capture` takes it.
