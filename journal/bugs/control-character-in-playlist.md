# A control character in a playlist cost a segment

Found by an independent test of publishing, by a model.

## How it showed

`control-character-in-playlist`: a carriage return in an `#EXTINF` title was acknowledged. ffmpeg ended the line there, and showed 192 of 240 frames.

## Cause

The parser split lines at LF alone, and let anything else pass within one.

## Fix

Any control character but a tab, and Unicode's line and paragraph separators, is a flaw, for which `publish` refuses the package. Titles that are already published still parse.

## Test

`TestAControlCharacterInAPlaylistIsRefused` in internal/publish.

## Cost

None.
