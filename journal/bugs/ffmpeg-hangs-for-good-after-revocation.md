# ffmpeg waited for good on a tablet without cellular

Found by an independent test of the tablet's changes, by a model.

## How it showed

`ffmpeg-hangs-for-good-after-revocation`: after a revocation or a purge, ffmpeg neither played nor ended.

## Cause

The [fix for skipped chunks](capped-tablet-makes-ffmpeg-skip.md) left only one end to the wait: the origin's refusal, over cellular.

## Fix

Every wait ends after 2 minutes again, and the film then ends there. Without cellular, an access point's refusal of the tablet ends it within 30 s.
The request for the next chunk can't get in between two tries, or before the failure is noted.

## Test

`TestEveryWaitEndsWithItsCause` asks as ffmpeg again. `TestFFmpegsFilmEndsWhenOnlyAnAccessPointRefusesTheTablet`, in tablet.

## Cost

A gap of over 2 minutes ends the film in mpv and ffmpeg.
