# A held film played on after it was replaced and purged

Found by reading [an earlier fix](held-film-plays-after-its-purge.md), and then shown on the real programs.

## How it showed

A title was played, published anew and purged. The tablet opened the new version, and still gave every chunk of the old one at the old view's URL, also after a restart.

## Cause

A look-up said nothing of replaced versions.

## Fix

It names the title's oldest version that is not purged, and the tablet refuses all before that.

## Cost

A look-up, and so a pass, has about 8 more bytes, which c202f09c ignores. The origin makes a binary search of the title's versions. The tablet saves the news in the background, so that no view waits for that.

## What is left

A tablet makes no look-up for a film that it holds. Asking before each chunk would stop a film in a tunnel. Asking now and then in the background was not built: it adds a steady load to the origin and the backhauls.

That ended with [the list](../tablet-and-the-list.md), which replaced this fix: the film stops at the next access point.

## Test

`TestAHeldFilmStopsOnceTheTabletKnowsThatItIsPurged` in tablet, and `TestALookUpNamesTheOldestVersionThatIsNotPurged` in internal/keep/origin.
