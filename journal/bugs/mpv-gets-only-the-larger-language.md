# mpv was shown one language of two

Found by an independent test of the tablet with real players, by a model.

## How it showed
A package had an English variant and a Portuguese one that was 2% larger. `mpv --alang=en` played Portuguese.

## Cause
ffmpeg was shown only the largest ladder, whatever told the ladders apart.

## Fix
It is shown the largest of each language or named sound, as the playlists and init sections give them.
A language that only MPEG-TS chunks name is not in the manifest, and stays a known issue. Recording it there would change the manifests of published titles.

## Test
`TestRungsInDifferentLanguagesAreNeverMixed` in `internal/mix`. Its new check names the new function, so only the tester's script was seen to fail without the fix.

## Cost
mpv reads the start of each language's variant when it opens such a title.
