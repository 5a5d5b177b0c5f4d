# A stale list was called current

Found by an independent test of the tablet, by a model.

## How it showed

- `list-says-current-but-is-stale`: a list that was asked for after a withdrawal had the title, and `"current": true`.
- `list-gives-the-subtitles-length`: a film of 40 s was listed with 5.

## Cause

The request joined a look-up that had been answered before it began. The length was that of the first track, whatever its kind.

## Fix

Each request has its own look-up, and only the download is shared. An earlier look-up's list never replaces a later one's. The length is that of the largest track.

## Test

`TestAListIsCurrentOnlyByALookUpOfItsOwn` in tablet, and `TestATitleIsListedWithThePicturesLength` in internal/origin.

## Cost

One look-up for each of several requests at once.
