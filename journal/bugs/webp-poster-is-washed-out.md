# A WebP poster was washed out

Found by an independent test of publishing, by a model.

## How it showed

Black was 16, and white 235.

## Cause

Lossy WebP is in video's range, and Go's image package reads YCbCr in the full one.

## Fix

The samples are stretched first.

## Test

`TestAWebPPosterKeepsItsBlackAndWhite`.

## Cost

Such a title gets a new version, with the same chunks, when its poster is next read.
