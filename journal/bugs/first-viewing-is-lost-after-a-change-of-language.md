# A first viewing went uncounted after a change of language

Found by an independent test of the clients, by a model.

## How it showed

A stock hls.js began a film of 120 s at 100 s. The passenger chose the other language, went to the start and watched all of it, and 20 s were counted.

## Cause

[A step back with another sound](change-of-language-repeats-viewing-time.md) took everything before the player's furthest place for a repeat, though it had skipped most of that.

## Fix

A passage keeps the stretches that its player has been given, and only those can be repeats.

## Cost

Up to 32 more pairs of numbers in a saved passage, and one for a view with no seek. An earlier release ignores them.

## Test

`TestWhatWasNeverGivenCountsAfterAChangeOfLanguage` in internal/model/viewing, which failed before.
