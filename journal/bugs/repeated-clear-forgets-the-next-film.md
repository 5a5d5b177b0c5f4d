# A clear that was sent twice cost the next film its bookmark

Found by an independent test of the page in Chromium. c202f09c did not have it.

## How it showed

A passenger tapped *Clear history*, and then a film, while the tablet was stopped for 13 s. The film played once the tablet was back, but got no bookmark.

## Cause

The page repeats a change that had no answer, and [each clearing draws a new ID](cleared-history-comes-back.md). The film began in the history of the first clearing, and a repeat ended that. So all its saves got 412.

## Fix

The page names the history that it clears, as it does for every other change, and the tablet refuses a repeat with 412. A clearing that names none works as before.

A tablet that has just come back may also answer a read before it takes the clearing. So the page reads once more if it is given the history that it has cleared.

## Cost

One more local request in that case.

## Test

`TestAClearThatComesTwiceSparesTheNextFilm` in tablet. No test forces the order that needs the second read.
