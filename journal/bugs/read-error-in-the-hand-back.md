# A read error in the hand-back deleted a film

Found by an independent test of restores, on real processes.

## How it showed

The restored node could not read its packs for 15 s. It deleted a title whose synopsis had been mended, though no byte was damaged.

## Cause

A manifest that could not be read for a moment was taken for one that was lost, so there seemed to be no film to save.

## Fix

A hand-back now [holds the title](../held-titles.md), and reads, writes and deletes none of its objects. Letting it back reads the manifest, and leaves the title held if that fails.

## Test

`TestNodesThatStartWithACopyOfTheListHoldItsTitlesWithNoStore`

## Cost

One command after a restore.
