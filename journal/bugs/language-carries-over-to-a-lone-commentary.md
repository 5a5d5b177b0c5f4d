# A language carried over to a lone commentary

Found by an independent test of the page.

## How it showed

English was picked in one film. The next was German, and its only English sound was a commentary. That played unasked, and the menu called it "English".

## Cause

Publishing dropped the source's mark of a commentary, so the page took it for a dub.

## Fix

A sound that a video file or DASH marks as a commentary gets `CHARACTERISTICS="public.auxiliary-content"`, and a video file's description gets its own mark. The page carries no language over to a commentary, and shows its name.

Going by `AUTOSELECT` was rejected, since many packages give `NO` to plain dubs.

## Cost

Such a source makes a new version when it is published again. Until then the title is as it was.

## Test

`TestALanguageDoesNotCarryOverToALoneCommentary` in tablet, `TestACommentaryOfDASHIsMarkedAsSuch` in internal/publish, and `TestACommentaryAndADescriptionAreMarkedAsSuch` in internal/publish/cut.
