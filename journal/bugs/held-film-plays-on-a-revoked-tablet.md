# A held film played on a tablet that knew of its revocation

Found by looking for more of [the same kind](held-film-plays-after-its-purge.md), and then shown on the real programs.

## How it showed

A revoked tablet refused to open a title, and yet gave every chunk that it held at an old view's URL, also after a restart.

## Cause

Only a wait for a missing chunk took the refusal into account.

## Fix

The origin's 403 over cellular is saved, and no chunk is given until a look-up succeeds again, or [the tablet is enrolled again](enrolled-again-tablet-stays-barred.md). A 401, which only asks for a renewal, ends nothing.

## Cost

One small file in a revoked tablet's spool, which c202f09c ignores.

## What is left

An access point's refusal is not signed, and one that is cut off may not know of a new enrolment. Going by it would let one stale or stolen access point end the film of each sound tablet that passes. So without cellular the held chunks still played.

That ended with [the list](../tablet-and-the-list.md): a refusal now carries the origin's signed entry (`TestASitesRefusalEndsAViewOnlyIfTheOriginHasSignedIt`).

## Test

`TestAHeldFilmStopsOnceTheOriginHasSaidThatTheTabletIsRevoked` in tablet.
