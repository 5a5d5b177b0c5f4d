# Sound files were called damaged

Found by an independent test of the latest fixes, by a model. Both were regressions of c331025.

## How it showed, and why

Segments of AC-3, E-AC-3 or MP3 with no ID3 tag were refused: their extension claimed a format that was known only by its tag.
An uncompressed film that opens on black was refused in `yuv2`, `yuv4` or XYZ: any pixel format with a "y" in its name was taken for one in which zeros are no picture.

## Fix

A segment that is named as sound and begins with a sync word is published unchecked, with the warning. Other bytes under that name are still refused.
The YUV formats are named, which leaves out Bayer too, and the two codings with signed chroma are judged as RGB is.

## Test

`TestSoundSegmentsNeedNoTag` and `TestAFilmMayOpenOnBlackThatIsAllZeros` in internal/publish.

## Cost

Noise that is named as sound passes if every segment begins with a sync word.
