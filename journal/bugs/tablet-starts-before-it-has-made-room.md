# A tablet started before it had made room

Found by an existing test, which failed once in a whole run.

## How it showed

A tablet that was started with less room than before still had too many chunks on its disk when `New` returned.

## Cause

Deletions had moved to the background, so that a disk that hangs can't hold the tablet's lock. Writes of chunks and a stop waited for them, but a start did not.

## Fix

Opening the spool ends by waiting for its deletions, under the guard against hangs.

## Cost

A start takes the time of those deletions, as in c202f09c. One that hangs is left behind after a second.

## Test

`TestRestartDropsSpoiltChunksAndKeepsToItsCapacity` in tablet. With background deletions 200 ms late, it fails without the fix and passes with it.
