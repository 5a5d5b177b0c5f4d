# A stale list was called current

Found by an independent test of the tablet, by a model.

## How it showed

- `list-says-current-but-is-stale`: a list that was asked for after a withdrawal had the title, and `"current": true`.

## Cause

The request joined a look-up that had been answered before it began.

## Fix

Each request has its own look-up, and only the download is shared. An earlier look-up's list never replaces a later one's.

## Test

`TestAListIsCurrentOnlyByALookUpOfItsOwn` in tablet.

## Cost

One look-up for each of several requests at once.
