# Surround in mono tracks lost its speech

Found by an independent test of publishing, by a model.

## How it showed

A QuickTime master with six mono tracks got six "languages". The default was the left channel alone.

## Cause

Each track was taken for a sound, and its label was not read.

## Fix

channels.go joins neighbouring tracks of one language whose labels make up a layout. In MXF, two mono tracks are left and right.
Other mono tracks that nothing tells apart are refused if they are PCM, or six. Two compressed ones stay two sounds, which is how untagged languages come.

## Test

`TestTracksThatAreChannelsBecomeOneSoundOrAreRefused`, and the `mono-tracks` kinds of `TestEverySourceIsRefusedOrPlaysInStep`.

## Cost

MXF with four or eight unlabelled tracks is refused, even if the rest are silent: nothing says whether they are pairs or surround.
