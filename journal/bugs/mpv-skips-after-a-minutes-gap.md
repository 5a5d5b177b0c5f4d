# mpv skipped a chunk after a minute out of range

Found by an independent test of the tablet's changes, by a model.

## How it showed

`mpv-skips-after-a-minutes-gap`: after 100 s out of range, mpv leapt over 4 s.

## Cause

mpv gives a chunk up after 60 s without a byte, and a player that hung up was taken to be seeking.

## Fix

It is sent filler every 30 s. The request that is kept for a restart counts the fillers, so the next tablet sends the same bytes.
A player that hangs up after 30 s or more is given nothing later, so where no filler is possible the film ends and skips nothing.
Files that end in `.cmfv` or `.cmfa` get filler also if their init section is encrypted.

## Considered, and left

Filler after a restart: the player may have had some of the chunk by then.

## Test

`TestFFmpegIsKeptWaitingWithFillerThatOutlastsARestart` and `TestAPlayerThatRunsOutOfPatienceIsGivenNothingLater`, in tablet.

## Cost

ffmpeg's answer for a published chunk that is not yet held is a 200 with no length. An earlier release can't finish such an answer after a restart.
