# DASH whose picture or sound begins late was out of step

Found by an independent test of publishing, in Chromium.

## How it showed

`ffmpeg -ss 2.7 -c copy film.mpd` was published as it was, and on the page its picture ran 1.2 s ahead of its sound.

## Cause

Each stream's segments begin at 0. Only the manifest's timeline and an empty edit say that one begins later. HLS has no timeline, and hls.js ignores the edit.

## Fix

Streams that edit lists put over 0.125 s apart are a form that HLS can't carry, so the film is cut. The edit counts less what the next one skips, since packagers write such a pair for reordered frames.

## Cost

Such DASH is encoded again, or refused if it has DRM. With the sound late, the film then played in step. The finder's own file is refused, since ffmpeg gave its manifest a duration that ends the picture early.

## Test

`TestDASHThatOnlyAnEditListKeepsInStepIsCut`.

## What an independent test of the fix found

fMP4 HLS had the same fault. The check now stands once, where all packages pass, and such HLS is refused (`TestHLSThatOnlyAnEditListKeepsInStepIsRefused`). Subtitles are not compared.
