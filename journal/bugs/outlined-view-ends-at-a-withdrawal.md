# A view that began on an outline ended at a withdrawal

Found by an independent test of views and players on real processes, by a model.

## How it showed

A view began over slow cellular, which was lost before the whole manifest had come. The title was withdrawn. At the next access point every chunk ended in 503.

## Cause

A download showed its pass to an access point only if the view had begun by a lease.

## Fix

It shows whatever pass it has, on either link.

The case then still failed: the access point fetched the manifest from the origin without the pass. It now shows it, and shares that fetch only among requests that a pass has cleared.

## Cost

A site may fetch one manifest twice at once, with a pass and without.

## Test

`TestAViewOnAnOutlineGetsItsWholeManifestByItsPass` in tablet, and `TestAClosedTitlesManifestIsFetchedOnlyForAPass` in internal/offer/ap. Each failed before.
