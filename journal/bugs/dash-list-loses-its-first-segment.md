# A DASH list lost its first segment

Found by a model, while it reproduced another bug of publishing.

## How it showed

A package from `ffmpeg -use_template 0`, with segments of 1 s, was acknowledged as 7.5 s of 8.4. With longer segments it was called damaged.

## Cause

ffmpeg 5.1 skips as many segments of a `SegmentList` as its `startNumber`. The check of the length allows 2 s.

## Fix

If ffmpeg opens any segment of a list, it must open all. Otherwise the package is refused, with the name of one that it skips.

## Tried and left

A refusal of `startNumber` alone: ffmpeg also stopped after two segments of five in a list that had none.

## Test

`TestAListOfDASHSegmentsIsReadWholeOrRefused` in internal/publish.

## Cost

Such a package must be joined into one file first.
