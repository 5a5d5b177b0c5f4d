# The tracks of an MP4 lost their names

Found by an independent test of the operator's tools.

## How it showed

Sounds named Main and Commentary were published as "en" and "en 2", and subtitles likewise.

## Cause

ffprobe 5.1 does not report a track's `udta/name` box.

## Fix

The box is read here. Its name only labels the rendition. It has no say in which tracks are channels of one sound, so the chunks stay the same, and the file still mends an older title. `handler_name` is not used: it is mostly a muxer's word, such as "SoundHandler".

An independent test of that fix found that a master with a track for each channel then had its joined sound named "Left". A joined sound now takes the box's name only if all of its tracks have the same.

## Cost

A title that is already published gets the names only with `--new-version`.

## Test

`TestTheTracksOfAnMP4KeepTheirNames` and `TestAJoinedSoundIsNotNamedAfterAChannel`.
