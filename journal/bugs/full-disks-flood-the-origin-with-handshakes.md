# Full disks flooded the origin with handshakes

Found in a trial of [a restore under steady failures](steady-failures-put-activation-off.md#after-a-restore), on real processes.

## How it showed

24 sites were full of a later placement, and one was killed every 7 s. The restored placement stayed pending for the 2 minutes that we watched, though the searches were bounded. Dead sites stayed `reconnecting`.
We first blamed the busy test machine. But the origin's metrics showed 110,000 chunks asked for in under 3 minutes, and 22,000 handshakes turned away.

## Cause

A fill asked for its chunk, found no room, and hung up on the answer. Each lane tries again after a second, on a new connection. An origin that turns hosts away doubts their silence, and a step does not end while a site is in doubt.

## Fix

A fill looks for room before it asks. The same trial's restore was then active after 81 s and 10 failures. `TestAFullDiskAsksForNoChunkThatItCannotStore` in internal/offer/ap counted 20 requests in 10 s before, and now counts none.

## What is left

Each try still asks the origin for the chunk's size and hash, on an open connection, since an earlier version may have the same bytes and need no room. We did not make such tries rest: they would hold the few places for fills, and starve the lanes that can be linked.
A file system that is full before the quota is shows only in the write, as before.
