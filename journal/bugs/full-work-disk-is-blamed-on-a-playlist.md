# A full work disk was blamed on a playlist

Found by an independent reading of the code, by a model.

## How it showed

The cut failed with "is not an HLS playlist".

## Cause

ffmpeg may leave a playlist empty on a full disk, and exit with 0.

## Fix

After any failure of a cut, 1 MB is written beside it. If there is no room, that is the error.

## Test

`TestAFullDiskIsNotBlamedOnAPlaylist`.

## Cost

None.
