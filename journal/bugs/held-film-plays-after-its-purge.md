# A held film played on after the tablet had heard of its purge

Found by reading, and then shown on the real programs.

## How it showed

A title was played, withdrawn and purged. The tablet refused to open it, and yet gave every chunk at the old view's URL, also after a restart.

## Cause

Only a wait for a missing chunk asked about a purge, and the answer was kept for that wait alone.

## Fix

Every signed look-up that shows a purge is noted and saved, with the title's last version. No chunk of that version or an earlier one is given. A later look-up that shows such a version as live, as after a restore, undoes that.

That left out [replaced versions](held-film-plays-after-it-is-replaced-and-purged.md), and [undid too much](restore-revives-a-purged-held-film.md).

## Cost

One small file in the spool, which an earlier release ignores, and one look in a map for each chunk.

## Test

`TestAHeldFilmStopsOnceTheTabletKnowsThatItIsPurged` in tablet, which failed before.
