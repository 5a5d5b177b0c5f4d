# A DASH clip played what was cut off

Found by an independent test of publishing, by a model.

## How it showed

A manifest presented 14 s of segments that held 24. All 24 played.

## Cause

Offsets were compared only with each other, and only a picture that was too short was refused. A period's own start and duration were not read.

## Fix

HLS plays whole segments, and so does ffmpeg. Both ways now refuse a stream that begins over 0.5 s before its offset, or a picture that is over 1 s longer than the period. So do `endNumber` and `presentationDuration` where they shorten a stream.

## Cost

A clip must be packaged by itself.

## Test

`TestDASHThatWouldPlayAsAnotherFilmIsRefused` in internal/publish, on CMAF and on WebM. All its 24 rows failed before the fix.
