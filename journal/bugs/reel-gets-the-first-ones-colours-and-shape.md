# A list's later files took the first one's colours and shape

Found by an independent test of the fleet and its inputs, by a model.

## How it showed

An `.ffconcat` list was acknowledged with HDR VP9 after SDR shown as SDR, full-range FFV1 read as limited, or 4:3 ProRes stretched to 16:9.

## Cause

Each frame of the list was compared with its files' by the checksum of its pixels alone. Where the container says what they mean, ffmpeg takes that from the first file.

## Fix

A frame must also have the colours that it has alone, and its shape to within 1%.

## Test

`TestReelsMustKeepTheirColoursAndShape` in internal/publish. `TestReelsMustDecodeInTheirListAsTheyDoAlone` had taken such a list for sound: its 320x192 file had pixels of 16:15 alone, and square ones in the list. That file is now 320x180.

## Cost

Such lists are refused, not converted, even where the colours differ only as BT.601 and BT.709 do.
