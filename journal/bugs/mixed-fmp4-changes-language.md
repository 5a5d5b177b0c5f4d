# Renditions in two languages were one ladder

Found by an independent test of the tablet, by a model.

## How it showed

`mixed-fmp4-changes-language`: a film went from English to Portuguese when the link slowed, and Portuguese was not offered.

## Cause

Only the language in an MPEG-TS table was compared. That of an fMP4 init section was not, nor that of an `#EXT-X-MEDIA` without a URI, in any container.

## Fix

One function says what the manifest knows of the languages in a rendition's chunks. `publish` compares it, and the tablet and the planner split each stored ladder by it, so published titles need nothing done.

## Test

`TestRungsInDifferentLanguagesAreNeverMixed` in internal/mix, and `TestRungsInTwoLanguagesThatWereFoundToBeALadderArePlannedApart` in internal/origin.

## Cost

A tablet reads the openings of a title's playlists once more when it opens it, and so does an origin node when it first reads the manifest: 0.7 ms for four rungs in place of 0.14, on a busy machine. Whole playlists took 8 ms each. Rungs whose own sound is only named differently are no longer mixed.
