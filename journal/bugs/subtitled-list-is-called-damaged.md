# A sound film with subtitles was called damaged

Found by an independent test of publishing.

## How it showed

A subtitled list with an `outpoint` was refused, and so was a subtitled MKV with two frames at one time. A second reel's cues also took the first one's styles.

## Cause

The run that reads subtitles copies the picture, only to show progress. That muxer's complaint about the picture's times was taken for damage.

## Fix

That copy gets made-up times. A list's cues are always read reel by reel, and cut to the reel's stretch. That replaces the special way for trimmed reels.

## Cost

One run of ffmpeg for each subtitled reel.

## Test

`TestAListCutsCuesWhereItCutsTheirReel` and `TestSubtitlesAreReadBesideTwoFramesOfOneTime`
