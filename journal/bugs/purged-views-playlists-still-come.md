# A tablet gave out a purged film's playlists and init sections

Found by a review of the journal.

## How it showed

A view of a purged film got no chunk, but still got all that is inline in its manifest.

## Cause

Only the feeds of chunks asked the list.

## Fix

An answer with no chunk in it asks too, and is refused in the same words.

## Test

`TestAPurgedFilmsPlaylistsAreRefusedToo` in tablet.

## Cost

One look at the list for each playlist.
