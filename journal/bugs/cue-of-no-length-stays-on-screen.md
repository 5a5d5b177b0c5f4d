# A cue of no length stayed on the screen

Found by an independent test of recent fixes, by a model. No release had it.

## How it showed

A SubRip or ASS cue that ended where it began was shown until the next, or until the film's end.

## Cause

The fix for fragmented MP4 took a length of 0 for "not said" in every format.

## Fix

Only MP4's own subtitles are lengthened, and not when another sample follows at the same time.

## Test

`TestACueThatEndsWhereItBeginsIsNotShown`.
