# The files of a list were read with the first one's header

Found by an independent test of the clients, by a model.

## How it showed

An `.ffconcat` list lost all its sound after a silent logo, turned English into French at a join, and made 50 s of two MP4s of 20 s at 24 and 30 frames a second. Its files escaped the checks of PIDs and joins. A list of trimmed MP4s was refused, with the advice to use a list, and a name with a space was called damage.

## Cause

ffmpeg's concat reader joins streams by their places, and keeps the first file's description. Only the list as a whole was examined.

## Fix

Each file is probed and surveyed as a video of its own, and each stream of it must be like the list's at that place. The list's own clock is then judged only if a file is a capture, since it goes back for the frames that lead up to a trimmed start. The title begins after the first file's. Unless a file is a capture, each frame that the list shows must also be one that a file gives alone: HEVC of another size passed the comparison of headers, and came out as garbage with no complaint. A name that ffmpeg refuses is given as the cause.

## Test

`TestReelsThatWouldBeMisreadAreRefused`, `TestReelsMustDecodeInTheirListAsTheyDoAlone` and `TestReelsMayBeTrimmedOrEndInASilentLogo` in internal/publish.

## Cost

A list is decoded once more. Files that differ are refused, not converted.
