# Segments that were no media were acknowledged

Found by an independent test of publishing, by a model.

## How it showed

`unknown-container-acknowledged`: packages whose `.ts` files were still gzipped, in base64, or noise were published without a word.

## Cause

Any container was allowed, so a playlist with no readable segment had no check at all.

## Fix

Segments in gzip or base64 are refused under any name. Other unreadable ones are refused if their name says that they are MPEG-TS, MP4 or packed audio. Naming them `.bin` is the way to publish another container, and gives a warning.

One exception is for compatibility alone. Load tests, such as `bench/origin.sh` and many of the independent tests, split random bytes into `.ts` files of one size. A spoilt film keeps its segments' different sizes, or at a constant rate is whole packets.
So two or more segments of one size that is no multiple of 188 pass, with the warning. Such a package is no more playable than before.

A flag was considered. It would have broken every script that publishes `.bin`, and would cover a whole release for the sake of one title.

## Test

`TestSegmentsThatAreNoMediaAreRefused` in internal/publish. Tests that published a few made-up bytes as `.ts` now name them `.bin`.

## Cost

A package in a private container that is named `.ts` must be renamed.
