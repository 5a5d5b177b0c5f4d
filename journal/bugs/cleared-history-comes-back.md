# A cleared history came back

Found by an independent test of the pages in Chromium.

## How it showed

`DELETE /bookmarks` was called while a film played. Five seconds later its bookmark and languages were back, for the next passenger to see.

## Cause

The page saves its place every 5 s, and the tablet could not tell the last passenger's save from the next one's.

## Fix

Each clearing draws a new ID for the history, which the spool keeps as `bookmarks.id`. A playback names the ID in which it began, and the tablet refuses a change for any other with 412. An episode that follows by itself keeps the ID.

Having the page notice that its bookmark is gone was the other way. That races with the save, and misses a save that waits in the page while the tablet restarts.

## Cost

A passenger who takes over a film that is still playing gets no bookmark for it.

## Test

`TestWhatPlaysWhileTheHistoryIsClearedLeavesNone`
