# The page could not play one picture beside a variant of sound alone

Found by an independent test of publishing.

## How it showed

`ffmpeg -c copy` names no `CODECS` for the picture, and may list a group's sound as a variant too. The passenger's page then said that the film can't be played.
With the sound listed first and no `RESOLUTION`, it played with no picture.

## Cause

The tablet left variants of sound alone out only of titles with two pictures or more.

## Fix

Browsers other than Safari get that playlist for a title with one picture too, so published titles are mended as well. Other players get the published one as before, and so does whoever opens `published.m3u8`.

## Cost

Such a browser can no longer fall back to the sound alone on a poor link.

## Test

`TestThePagePlaysAPictureWithNoCodecsBesideSoundAlone` in tablet.
