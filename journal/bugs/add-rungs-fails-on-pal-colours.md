# `--add-rungs` left packages in PAL colours unpublished

Found by an independent test of publishing, by a model.

## How it showed

`add-rungs-fails-on-pal-colours`: sound packages tagged BT.470 BG or M failed with `--add-rungs`.

## Cause

ffprobe's names for two transfers and one matrix are not those that ffmpeg's options take. And any refusal by ffmpeg ended the title.

## Fix

The three names are translated. If ffmpeg refuses a segment for any other reason, the package is published as it is, with a warning.

## Test

Two more packages in `TestAddedRungsMixWithThePackagesOwn` in internal/publish.

## Cost

None.
