# A publish after a restore undid a raised rating

Found by an independent test of restores, on real processes.

## How it showed

A rating was raised from 0 to 18 after the backup. Before the hand-back, a list with no ages gave the restored film a new synopsis. It then played under an age limit of 12.

## Cause

The new version took its rating over from the backup, and a recall spared any version of the present era.

## Fix

Publishers wait for the hand-back, and take nothing over from a [held](../held-titles.md) title. A late recall holds whatever was published in ignorance of it. A recalled film that is let back is unrated, unless it is given a rating.

## Test

`TestALateWordHoldsWhatWasMadeOfTheFilmMeanwhile` and `TestTheStepsAfterARestoreLoseNoFilmAndOpenNoneThatWasTakenDown`

## Cost

A late recall also holds a new film that had nothing of the recalled one.
