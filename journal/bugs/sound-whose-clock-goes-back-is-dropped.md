# Sound whose clock went back was dropped

Found by an independent test of publishing, by a model.

## How it showed

An FLV whose sound's clock began again after 12 s was published with its second half silent. So were slips in MP4 and Matroska.

## Cause

Only the picture was searched for late frames. The resampler drops sound whose time has passed, and the rest was padded.

## Fix

The survey decodes each sound, and sound.go works out what the resampler would drop. More than [slivers](../following-each-stream.md#options) needs `--drop-late-frames`.

## Test

The `sound-slips` kinds of `TestEverySourceIsRefusedOrPlaysInStep`, and `TestASoundMayDriftALittleButNotSlip`.

## Cost

Sound is decoded twice.
