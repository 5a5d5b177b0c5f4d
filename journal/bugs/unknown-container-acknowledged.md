# Segments that were no media were acknowledged

Found by an independent test of publishing, by a model.

## How it showed

`unknown-container-acknowledged`: packages whose `.ts` files were still gzipped, in base64, or noise were published without a word.

## Cause

Any container was allowed, so a playlist with no readable segment had no check at all.

## Fix

Segments in gzip or base64 are refused under any name. Other unreadable ones are refused if their name says that they are MPEG-TS, MP4 or packed audio. Naming them `.bin` is the way to publish another container, and gives a warning.

The first fix let two or more segments of one size pass under any name, so that load tests which split random bytes into `.ts` files went on working. That acknowledged unplayable titles for the sake of tests, and was taken out. The benchmarks now name theirs `.bin`.

A flag was considered. It would have broken every script that publishes `.bin`, and would cover a whole release for the sake of one title.

## Test

`TestSegmentsThatAreNoMediaAreRefused` in internal/publish. Tests that published a few made-up bytes as `.ts` now name them `.bin`.

## Cost

A package in a private container, or a test load, that is named `.ts` must be renamed.
