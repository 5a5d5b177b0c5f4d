# A bookmark in the last frames never started

Found by an independent test of the clients, by a model.

## How it showed

`bookmark-at-the-very-end-never-starts`: a title was left at 39.9 s, and published again with 40 s. The page said that it was starting, for good.

## Cause

[Only a place past the end](bookmark-past-the-end.md) was moved. A start among the last frames seems never to become playable.

## Fix

A place in the last chunk is moved to that chunk's start.

## Test

`TestABookmarkInTheLastFramesPlaysTheLastChunk` in tablet. Its film has no sound, and does end without the fix, so it checks where the film starts. The case itself was run again, and passes.

## Cost

Up to one chunk is shown again.
