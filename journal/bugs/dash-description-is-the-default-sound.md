# An audio description was the default sound

Found by an independent test of publishing, by a model.

## How it showed

With the description first, and no role `main`, players began with the narrator.

## Cause

The default was the first `main`, or else the first. `Accessibility` was not read, and DASH that was cut had no roles at all.

## Fix

One order of preference serves both ways: main, plain, dub, other roles, description. A kept description has HLS's `CHARACTERISTICS`.

## Cost

None that we know of.

## Test

`TestADescriptionOrADubIsNotTheDefaultSoundOfDASH` in internal/publish, which failed before.
