# A small file that hung held up healing, and a stop

Found by reading, and then shown on a disk that hangs one kind of file.

## How it showed

While a write of `scrub.titles`, `committed` or a note in `committed.new/` hung, an origin node did not stop. While one of `lost.titles` hung, it counted no further loss.

## Cause

The scrub and the keeper wrote these files themselves, and a stop waits for both. The keeper also heals and sweeps, and it listed the notes under a lock that a hung note held.

## Fix

One guard, which lasts as long as the node, makes all these calls. It gives up after 5 s, and refuses further calls on that file until the first has ended. A set of hashes whose write has failed is written again even if it has changed back, since that write may yet land. Nothing is swept while a note in `committed.new/` hangs, since it may name a title that must be kept.

## Cost

A goroutine for each call, a few times in each round of upkeep. None is on a request's path. A stop still waits for a write of `revocations` or of a pack that hangs.

## Tests

`TestAStopDoesNotWaitForASideFileThatHangs`, and the aged voter in `TestEachKindOfFileHangsFailsAndFills`. Both failed before.
