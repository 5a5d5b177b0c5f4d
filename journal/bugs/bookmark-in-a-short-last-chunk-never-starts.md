# A bookmark in a short last chunk never started

Found by an independent test of the clients, by a model.

## How it showed

`bookmark-in-a-short-last-chunk-never-starts`: a video of 40.2 s with two sound tracks had a bookmark in its last chunk. The page said that it was starting for all 40 s.

## Cause

The place was [moved to the last chunk's start](bookmark-at-the-very-end-never-starts.md), which was itself in the last frames.

## Fix

The latest start is that of the last chunk which leaves 2 s to play. The test had found 1.1 s to be enough.

## Test

`TestABookmarkInAShortLastChunkPlaysTheChunkBefore` in tablet. Its film has no sound, so it checks where the film starts. The case itself was run again, and passes.

## Cost

Up to one chunk and 2 s are shown again.
