# A short duration in a list dropped the start of the next reel

Found by a model that tried other forms of the faults in [following each stream](../following-each-stream.md).

## How it showed

Two reels of 24 s, the first with `duration 5`, became all of the first and the last 5 s of the second.

## Cause

A list's clock was allowed to go back, since it does for the frames that lead up to a trimmed reel.

## Fix

A list that states durations is not allowed that, and needs `--drop-late-frames`.

## Test

`TestAListWhoseDurationsMakeItsReelsOverlapIsRefused`.

## Cost

A list with both durations and trimmed reels may need the flag.
