# A JPEG with padding in its EXIF was called damaged

Found by an independent test of recent fixes, by a model. No release had it.

## How it showed

An MP3 whose cover had the 2 KB of padding that Windows writes was refused for a hole of zeros.

## Cause

The search for holes covered the whole packet.

## Fix

It follows the JPEG's segments, and passes over their headers and whatever follows an image. It leaves progressive and lossless JPEG to the decoder, since a flat picture may be zeros there.

## Test

`TestZerosBesideAJPEGsScanAreNoHole`.
