# HDR was cut differently on another number of cores

Found by an independent test of the latest fixes, by a model.

## How it showed, and why

An HDR film was published on 4 cores, and again on 2 to mend a lost chunk. It became version 2, and the chunk stayed missing.
ffmpeg gave the colour filters a slice of the frame for each core, and zscale's output depends on the slices.

## Fix

Every run that makes a picture has 8 filter threads, on any machine. Processors of different kinds were not compared.

## Test

`TestHDRIsCutAlikeOnAnyNumberOfCores` in internal/publish/cut.

## Cost

The filters use no more than 8 cores. That was not timed.
