# A numbered stream that outlasted its manifest lost its end

Found by an independent test of publishing.

## How it showed

ffmpeg gives a manifest its first stream's length. With a shorter sound first, the title had 250 of 350 frames.

## Cause

The next number's file was looked for only if the listed ones fell short of the manifest.

## Fix

It is always looked for. It passes as left from an earlier packaging only if its times don't go on from the last listed segment's.

## Cost

One more segment may be read.

## Test

`TestANumberedStreamThatOutlastsItsManifestIsRefused`.

## What an independent test of the fix found

Whole DASH was refused for a last segment with 60 ms of sound after the film's end. One of up to 0.125 s now passes.
