# A master with spare, silent tracks was refused

Found by an independent test of recent fixes, by a model. No release had it.

## How it showed

An MXF with four mono tracks, of which the last two were silent, needed `--leave-out sounds`.

## Cause

Every unlabelled track after the first two counted as a sound that would be lost, whatever was in it.

## Fix

Those tracks are measured first. If none peaks above -80 dB, which allows for dither, nothing is lost.

## Test

`TestTracksThatAreChannelsBecomeOneSoundOrAreRefused`.

## Cost

One more reading of a file that has such tracks.
