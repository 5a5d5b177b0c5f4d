# A paused ffmpeg lost the end of its chunks to a restart

Found by an independent test of the tablet, by a model.

## How it showed

`paused-player-skips-after-restart`: after a restart during a pause of over 6 minutes, about 5 s were missing.

## Cause

An answer was released once it was in the socket. With no process left to hold that, Linux dropped the unsent bytes after 5.5 minutes.

## Fix

An answer stays with the keeper until its socket has sent it all.

## Test

`TestAnAnswerIsNotDrainedWhileItsClientHasPaused` in internal/portkeep.

## Cost

A paused player holds its two requests open. The end of a chunk may come 50 ms later.
