# A second tap landed on the new screen

Found by an independent test of the pages in Chromium.

## How it showed

Two taps on *Next episode*, 300 ms apart, skipped an episode or pressed *Start again*. Two on a poster closed its sheet at once. *Play* lay out of sight below a long synopsis.

## Cause

The screen changes between the taps. *Play* came after the text.

## Fix

For 0.6 s after any change of screen or sheet, nothing takes a touch. *Play* is above the synopsis.

## Cost

A meant tap in that time is lost too.

## Test

`TestTheSecondOfTwoQuickTapsDoesNothingOnTheNewScreen` and `TestPlayIsInSightAboveALongSynopsis`
