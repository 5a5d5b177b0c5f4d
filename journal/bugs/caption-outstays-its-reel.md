# A caption stayed over the next reel

Found by an independent test of publishing.

## How it showed

A list cut a film while a closed caption was shown. Its words stayed over all of the next film.

## Cause

Captions were decoded from the whole list as one stream, and the command that erases them had been cut away.

## Fix

Each seam clears the screen. Where a reel was cut, it also clears what had been loaded for later. Between whole files that stays, since they may be parts of one recording.

## Cost

A caption that is shown across two parts of one recording ends at the seam.

## Test

`TestACaptionEndsWithItsReel`.
