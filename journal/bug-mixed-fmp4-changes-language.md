# Renditions in two languages were one ladder

Found by an independent test of the tablet, by a model.

## How it showed

`mixed-fmp4-changes-language`: a film went from English to Portuguese when the link slowed, and Portuguese was not offered.

## Cause

Only the language in an MPEG-TS table was compared. That of an fMP4 init section was not, nor that of an `#EXT-X-MEDIA` without a URI, in any container.

## Fix

One function says what the manifest knows of the languages in a rendition's chunks. `publish` compares it, and the tablet splits each stored ladder by it, so published titles need nothing done.

## Test

`TestRungsInDifferentLanguagesAreNeverMixed` in internal/mix.

## Cost

A tablet reads a title's playlists once more when it opens it. Rungs whose own sound is only named differently are no longer mixed. The planner places a ladder that was found earlier as one, until the title gets a new version.
