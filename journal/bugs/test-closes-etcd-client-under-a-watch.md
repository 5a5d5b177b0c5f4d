# A test closes etcd's client while a watch begins

Found by CI. The product is not affected.

## How it showed

The race detector failed `TestABlobIsDroppedOnlyWhileItsConditionHolds`, and with it the twelve tests that ran beside it. By itself it failed 1 run of 30.

## Cause

`mirrorOf` started a catalogue's `Follow`, and closed the client without waiting for it to end. The client's `Close` races with a `Watch` that begins.
The end of the report named etcd's `NewServer`, so the first guess was a race between two servers that start in one process. Those frames were stale.

## Fix

The test waits for `Follow` before it closes the client, as a node does. Its checks are unchanged.
