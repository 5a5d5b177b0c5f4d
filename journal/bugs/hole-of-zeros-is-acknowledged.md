# A hole of zeros was acknowledged

Found by an independent test of publishing, by a model.

## How it showed

An AVI lost 1.5 s of its middle, and HEVC had 2 s of garbled picture. We then put five holes of 512 bytes to 64 kB into each of 21 formats: 39 of the 105 passed, in 11 formats.

## Cause

Zeros within a container were left to the decoder. Arithmetic decoders make a picture of anything, and the readers of AVI and WMV pass over zeros.

## Fix

holes.go reads the picture's packets. In codecs that have no long runs of zeros, 500 of them within a unit are damage. Padding at a unit's end is not: MPEG-2 at a constant rate had 24 kB, and AVC-Intra has some.
A black JPEG with its own tables had 12 kB of zeros, so JPEG counts only if its tables rule that out. Every chunk of an AVI, and every packet head of a WMV, is followed too.
Of seven sound codecs, only Opus and Vorbis let holes pass. There, a packet that begins with zeros and then goes on is damage.

## Test

`TestAHoleOfZerosIsRefused`, `TestAHoleInASoundIsRefused`, `TestAnAVIThatLacksAFrameIsRefused` and `TestPaddingAndFlatPicturesAreNoHoles`.

## Cost

The file is read once more.

## What is left

Zeros are valid in PCM and in uncompressed RGB, where they are silence and black: `TestKnownIssueAHoleInUncompressedVideoPassesForBlack`.
Within one packet of sound, and in ProRes, DNxHD and JPEG with such tables, a hole is still left to the decoder. So is one that ends exactly where a unit ends, or before a byte that makes a start code.
