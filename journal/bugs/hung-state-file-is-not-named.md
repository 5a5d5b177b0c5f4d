# A voter whose `member.json` hung did not say so

Found when [the trial of that file](../disk-kinds.md) failed on a starved machine.

## How it showed

The other two went on without the voter after about 17 s, and it then refused new viewers. Neither `/readyz` nor its log named the disk.

## Cause

Both the test and the product were wrong.

- The test wanted the voter to serve new viewers throughout, and passed only by being quick. A voter that can't raise its mark must count as absent, or [the others could never restart](../origin-rollback.md).
  With no majority it can't know that a title is still open.
- The loop that notes a node's problem is the one that saves the file, so it noted nothing.

## Fix

A member's problem is its disk, whenever a call to that has lasted 5 s, and a loop that makes no such call logs it.

## Test

The trial now always waits until the voter has been left out. `/readyz` must then name the disk, and a view that has begun must still get its chunks. It fails without the fix.
While the file only fails or is full, the voter must serve everybody, as before.

## Cost

That trial takes about 15 s longer, beside the others.
