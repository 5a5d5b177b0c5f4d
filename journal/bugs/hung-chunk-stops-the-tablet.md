# One file that hung stopped a whole tablet

Found by a review of the fix for [revocations that waited for a disk](revocations-wait-for-a-stream-or-a-disk.md). While one chunk's file hung, no view played, no access point was joined, and `/readyz` gave no answer.

## Cause

Chunks were written and deleted under the tablet's lock, and so were the stock's. A new view was saved under the lock that every request of every view takes. No call to the disk had a limit.

## Fix

The tablet's lock is never held for a call to the disk, and each call goes through a [guard](../disk-calls.md).

- A chunk is written before its transfer counts as ended, with the lock given up. Its room stays reserved meanwhile.
- A deletion is only queued. The next write waits for the queue, so the spool stays within its capacity, and no deletion overtakes a later copy.
- A chunk that can't be written stays in memory, up to 32 MB.
- A chunk whose read hangs is fetched again. With no radio and no cellular it is kept, and the player is told of the disk.
- A small file that hangs fails its request after 10 s. The write may still end, but no later one begins before that.

Writing behind the transfer's back was not built: a full disk would then be found out after the stream had counted on the chunk.

A wrong guess: fetching a chunk again seemed enough for a read that hangs. But the new copy has the same name, whose read was still refused, and the test fetched it until it timed out. Such a chunk now goes to memory.

An independent test then found a regression. Reads were given up after 3 s, so with 3.2 s for each, a film that used to play got no chunk: each late result was thrown away. The next read now gets it, and the limit is 6 s, which is longer than a chunk plays. `TestAChunkWhoseReadsAreAllLateComesAtTheSecondTry` shows it.

A start still waits for the placement's record and the count of cellular, and logs that. Without the first its number could go back, and without the second a stall would shut cellular off for a month.

## Cost

A goroutine for each call, and up to 32 MB beside a bad disk. A stall of over 10 s now gives a player a 503 where it used to wait.

## Tests

In tablet: `TestAFilmPlaysThoughTheFileOfAChunkHangs`, `TestAChunkWhoseFileHangsIsKeptWhereNothingElseHasIt`, `TestMemoryHoldsOnlySoMuchForADiskThatHangs`, `TestASaveThatHangsFailsAndIsNotOvertaken` and `TestAViewPlaysWhileAnotherIsBeingSaved`.
