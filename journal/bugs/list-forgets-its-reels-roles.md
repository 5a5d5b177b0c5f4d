# A list forgot what its reels' streams are

Found by an independent test of publishing.

## How it showed

A commentary became the default sound, and forced subtitles lost their flag. Cover art and stereo MXF were refused. A second reel with its channels in another order had its speech in one ear.

## Cause

The streams were chosen from ffmpeg's description of the list, which has no roles. Reels were not compared in those, or in their speakers.

## Fix

A list keeps the streams that its first reel does. A reel whose roles or speakers differ is refused.

## Cost

None.

## Test

`TestAListKeepsWhatItsReelsSayOfTheirStreams` and `TestAListThatWouldPlayOtherSoundIsRefused`
