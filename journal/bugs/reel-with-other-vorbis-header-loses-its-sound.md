# A later file of a list lost its Vorbis sound

Found by an independent test of the fleet and its inputs, by a model.

## How it showed

A list of two WebM files, with Vorbis at qualities 0 and 9, was acknowledged with its second half silent.

## Cause

The second file's packets were decoded with the first one's codebooks, and the decoder did not complain.

## Fix

The files' codebooks must be the same. The whole header is not compared, since it also holds tags and the encoder's name. Pairs of FLAC, ALAC, AAC, WMA and ADPCM with other headers were tried too, and the decoder refused each. Opus at two rates played rightly.

## Test

`TestReelsMustShareTheirVorbisCodebooks` in internal/publish.

## Cost

One more run of ffprobe for each Vorbis sound of a list and of its files.
