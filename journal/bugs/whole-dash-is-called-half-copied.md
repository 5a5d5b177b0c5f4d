# Whole DASH in one file was called half copied

Found by an independent test of the fixes to publishing.

## How it showed

ffmpeg's list gave 5 s for segments of 6. The film was refused as ending early, with the advice to give `--capture`.

## Cause

A stream's end was the lesser of its own times and the list's nominal ones, and the message did not tell which.

## Fix

The refusal names the true cause. Publishing it as it is was tried, and undone: its playlist, and so its viewing time, would be a sixth short.

## Cost

Such a film must still be packaged again.

## Test

`TestDASHWhoseSegmentsOutlastTheirNominalDurationIsNotCalledHalfCopied`.
