# mpv was shown one of two languages that only the chunks name

Found by an independent test of the tablet with real players, by a model.

## How it showed

Two variants of MPEG-TS differed in a language that no playlist named. mpv was shown only the larger.

## Cause

The manifest didn't have those languages, and the tablet took ladders to speak alike unless it knew better.

## Fix

Examining a title with several ladders records its chunks' languages in the findings. A ladder is hidden from mpv only where the manifest shows that a larger one speaks alike.
We had feared that this changes published titles. It doesn't: the findings are no part of the content by which the origin knows a package again.

## Test

`TestMpvIsShownEachLanguageThatOnlyTheChunksName` in internal/mix. `TestFFmpegIsShownOnlyTheLargestVariant` had a title with no findings, and now has ones that name one language.

## Cost

One more optional key in a finding. For MPEG-TS renditions that can't be mixed, mpv is shown all if an earlier release published them or they can't be read. It then reads the start of each, which [took 5 s more](../waiting.md#rungs-that-cant-be-mixed) on one road.
