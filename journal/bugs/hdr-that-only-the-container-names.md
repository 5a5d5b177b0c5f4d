# HDR that only the container named was not converted

Found by an independent reading of the code, by a model.

## How it showed

A grey that should become 222 of 255 stayed 144.

## Cause

The decoders of HEVC, AV1 and ProRes replace the container's tags with the stream's, even if those are unknown. ffprobe shows the same, once it has decoded a frame.

## Fix

`ffprobe -nofind_stream_info` reads the container alone, and that fills in what a frame leaves unsaid.

## Test

`TestHDRThatOnlyTheContainerNamesIsConverted`. Its first grey came out alike either way, so it passed without the fix.

## Cost

One more reading of the header.
