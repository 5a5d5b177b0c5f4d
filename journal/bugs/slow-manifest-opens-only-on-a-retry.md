# A slow manifest opened only on a retry

Found by an independent test of the tablet, by a model.

## How it showed

A manifest that took over 7.5 s got the player a 503, though it was coming. mpv doesn't try again.

## Cause

One limit served both for a link that brings nothing and for one that is slow.

## Fix

The request gets another 7.5 s, up to seven times in all, if the manifest has had bytes in the last 3 s. Each begins with a new look-up.

## Test

`TestATitleOpensAtTheFirstTryWhileItsManifestKeepsComing` in tablet. `TestAManifestThatHasStoppedComingIsNotWaitedFor` guards the other side.

## Cost

A player with a shorter limit times out by itself, where it got a 503. Its retry goes on with the same download, as before. A manifest that takes over 52 s still needs one.
