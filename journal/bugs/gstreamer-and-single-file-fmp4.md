# GStreamer couldn't play a mixed ladder of single-file fMP4

Found by an independent test of the clients on real processes, by a model.

## How it showed

`playbin` 1.22 showed no frame.

## Cause

It asks for the first chunk with the init section's range, since mixed chunks have none of their own.

## Fix

An init section that was published as a range gets a URL of its own, as one that names several keys did already. A mixed playlist thus has no range at all.

## Cost

None.

## Test

`TestAMixedPlaylistHasNoRanges` in internal/media/mix, which was the known issue's test.
