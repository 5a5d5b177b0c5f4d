# A seek during a stall ended mpv's film

Found by an independent test of the tablet with real players, by a model.

## How it showed
A passenger skipped forward while the picture stood in a tunnel of 40 s. Every later chunk was refused over a sound link, and mpv exited 0, 66 s into a film of 400.

## Cause
It came with the rule that ffmpeg gets nothing past a chunk that it has given up. A hang-up counted as a seek only within 30 s of the asking.
But mpv asks for two chunks at once, and carries a seek out only when the first has come. And nothing ever told a later seek from the run of a player that skips.

## Fix
A player's patience is timed from the last chunk that it got. ffmpeg asks for every chunk in turn, so a request that passes one over is a seek, and ends the gap.

## Test
`TestASeekThatHadToWaitForTheChunkBeforeIsNoGap` and `TestAPlayerMaySeekOverAGap` in `tablet`. Both fail without the fix.

## Cost
One more taking of the tablet's lock for each chunk.
