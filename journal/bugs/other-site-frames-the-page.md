# Another site could play a title in a frame

Found by an independent test of the tablet's changes, by a model.

## How it showed

`other-site-frames-the-page`: a frame at `[::ffff:127.0.0.1]` ran the passenger's page, which played a title and moved its bookmark.

## Cause

At such an address a browser doesn't say who asks, so the request for the page looks typed. The page's policy allowed any frame.

## Fix

The policy has `frame-ancestors`, with the tablet itself and the allowed origins.

## Test

`TestOtherSitesCanNeitherFrameThePageNorPrefetchAView` in tablet.

## Cost

A page on another port of the same address needs `--allow-origin` to frame the passenger's page.
