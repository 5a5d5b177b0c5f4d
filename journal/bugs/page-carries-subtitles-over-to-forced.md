# Full subtitles carried over to forced ones

Found by an independent test of the passenger's page, by a model.

## How it showed
After a title with English subtitles, one whose forced English track came first had no subtitles for its dialogue. The menu didn't say which track was forced.

## Cause
A choice carried over by name, or else by language alone.

## Fix
A choice says whether it was forced, and goes to a track of its own kind first. The menu marks forced tracks.

## Test
`TestFullSubtitlesCarryOverToFullOnes` in `tablet`, in Chromium. It fails without the fix.

## Cost
A forced track that an earlier release's bookmark names opens as the full one.
