# Sound that a list cuts out was published

Found by an independent test of publishing.

## How it showed

A silent title card was followed by a reel with an `inpoint` between key frames. The sound from before that point played under the card.

## Cause

ffmpeg gives all from the key frame before. We dropped that only where earlier sound had filled its time.

## Fix

A list is refused if it would play a frame, before an inpoint, at a time at which no reel's stretch has one.

## Cost

Such a list needs its inpoint on a key frame.

## Test

`TestAListThatWouldPlayOtherSoundIsRefused`
