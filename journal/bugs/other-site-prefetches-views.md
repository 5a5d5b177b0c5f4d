# Another site could begin views by prefetching

Found by an independent test of the tablet's changes, by a model.

## How it showed

`other-site-prefetches-views`: a page's speculation rules began 64 views, which ended the passenger's.

## Cause

A browser sends a prefetch as it does a typed address, but for its `Sec-Purpose` header.

## Fix

A request with that header is refused.

## Test

`TestOtherSitesCanNeitherFrameThePageNorPrefetchAView` in tablet.

## Cost

No page can prefetch from the tablet, not even an allowed one.
