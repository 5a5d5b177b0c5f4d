# A long package could lack the end of its sound

Found by an independent test of publishing, by a model.

## How it showed

Two hours of HLS were acknowledged with 36 s of the sound missing, or 30 s of a variant.

## Cause

Lengths came from the playlists, with 5 ms allowed for the rounding of each segment. That made the limits 41 s and 38 s.

## Fix

Lengths come from the segments' timestamps, and the limits are fixed. The ends are compared too, since a start and a length could each be just within the limit.
The first try summed the segments alone, and so left out each `#EXT-X-GAP`. It now corrects the playlist's total.

## Test

`TestAFilmOfManySegmentsMayLackNoMoreThanAShortOne`.

## Cost

A long package whose key is on a server, and whose durations are rounded coarsely, may be refused. Its segments can't be read.
