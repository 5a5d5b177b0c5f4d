# Mending a video made a new version

Found by an independent test of publishing, by a model.

## How it showed

`video-mend-makes-new-version`: a chunk of a video was damaged on a lone node, and the file was published again, as the status advises. That made version 2. The chunk stayed `MISSING`, and backups failed.

## Cause

Under `-maxrate`, x264's threads judge the buffer by how far the others have got, so each run gives other bytes.

## Fix

Each encoder has one thread, and `cpu-independent`, also for added rungs. The three lower rungs are made by three processes at once.

Cutting the top rung in parallel pieces was considered, and left: its frames come down one pipe, so the pieces would have to be spooled uncompressed. A rate control with no cap would lose the bound on a chunk's size.

Bytes that an earlier release or another build of ffmpeg made can't be made again. Since [a later change](../accounting-for-a-video.md), such a cut is refused without `--new-version`.

## Test

`TestAnEncodingMendsItsLostChunks` in internal/publish.

## Cost

12 s of grainy 1080p took 26.7 s to publish where it took 20.9, and 49 s of processor where it took 43. That is one run of each, on 32 cores under a load of 60.
On an idle machine the loss must be larger, and was not measured: a title now keeps about two cores busy for its top rung and three for the rest. A release has three titles in hand, so run several publishers on a large machine.
