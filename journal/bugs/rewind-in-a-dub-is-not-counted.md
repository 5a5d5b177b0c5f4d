# A browser's rewind in a dub was not counted

Found by an independent test of the fix for a language that is in the picture.

## How it showed

hls.js played a dub twice, and 300 s were counted where 472 had been fetched.

## Cause

That fix took picture without sound for a change to the picture's own language. Chromium had kept the sound, and dropped only the picture.

## Fix

That rule no longer applies to browsers, which are counted as before it.

## Cost

None.

## Test

`TestABrowsersRewindInADubCountsThoughItHasKeptTheSound`.

mpv's rewind was missed too, since it asks for two chunks of sound and then three of picture. A step back of the sound now shows that it is still wanted (`TestAChangeFromOrToThePicturesOwnSoundIsNoRewind/its_sound_first`).
