# A title whose subtitles come out otherwise couldn't be mended

Found by an independent test of recent fixes, by a model. No release had it.

## How it showed

An earlier release published a captioned film, and a chunk of its picture rotted. Publishing it again was refused, though the new cut had that very chunk.

## Cause

Mending wanted every track to be equal, and the new cut had one more, for the captions.

## Fix

Mending keeps the published manifest, and takes from the new cut only the chunks that the origin lacks, by their hashes. It is refused only if one of those isn't there.
A new `cut.Recipe` would instead have made a new version of every video that is published again.

## Test

`TestATitleIsMendedThoughItsSubtitlesNowComeOutOtherwise`.
