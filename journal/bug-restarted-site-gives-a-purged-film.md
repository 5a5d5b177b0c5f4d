# A site that had just started gave out a film that was purged while it was off

Found by an independent fault test, by a model.

## How it showed

With one origin node paused, the site gave every chunk to an old pass for about a second after its start.

## Cause

Until it has heard the origin, a site acts as one that is cut off. Its first stream waited for the paused node.

## Fix

If its own node has said nothing after 150 ms, it asks every node for the purges and revocations.

It still honours such a pass until the first answer. I first had it refuse passes for up to 4 s while the origin was silent, and then wait 750 ms. Each broke tests of the promise that a cut-off site serves begun views at once, since a silent backhaul looks the same.

## Cost

At a slow start, one more connection to each origin node.

## Test

`TestAPausedOriginNodeKeepsNoPurgeFromASiteThatStarts` in internal/offer/ap.
