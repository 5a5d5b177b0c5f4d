# A restart during a long wait made mpv skip

Found by an independent test of the clients, by a model.

## How it showed

`restart-in-a-gap-makes-mpv-skip`: mpv waited out of range, and the tablet was down for 10 s. mpv left out 4 s, or played scenes out of order, and exited 0.

## Cause

mpv gives up after 60 s without a byte. The next tablet waited a whole 30 s before its first filler, however long the player had heard nothing.

## Fix

The request that is kept for the next tablet has the time of the last filler, and the next is due 30 s after that.

## Tried first

Filler at once after each restart. `TestFFmpegLosesNoChunkToARestart` failed, since it wants the chunk alone after a short wait.

## Test

`TestTheTimeBeforeARestartCountsTowardFFmpegsNextFiller` in tablet.

## Cost

One more word to the keeper of the port with each filler. A clock that is set back during the restart brings the old wait back.
