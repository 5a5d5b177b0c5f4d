# Going round a slow disk hid its bad sectors, and tripled a busy one's load

Found by an independent test of the origin, by a model, just after [the change that caused it](read-waits-for-a-hung-disk-or-paused-peer.md). No release had it.

## How it showed

- A sector gave its error after 2 s. Nothing was logged or healed, and the node stayed `HEALED`.
- After 16 requests for a chunk whose sector hung, the node read no chunk at all, and stayed `HEALED`.
- With reads queued for over half a second on all three disks, the origin gave a third of what they could.

## Cause

When a peer's copy came first, the node cancelled its own read, and so lost its verdict. Each request for the chunk left one more hung read. And a busy disk was taken for a hung one, so each chunk was read on all three.

## A fix that failed

A read that nobody waited for went on to its end, requests for that object tried the peers first, and the peers were not asked while slow reads kept ending well. That passed the three cases.

The next independent test found slow-bucket-reads-pile-up. Such reads held no turn, so beside a slow bucket each node had 482 of them, against a limit of 64, and 2.9 GB. Nothing was served in the 55 s after the bucket was fast again. It also found that [a crowd at one hung sector](crowd-at-hung-sector-healed-but-reads-nothing.md) still stopped all reads.

## Fix

The change is undone: a client's read waits for the node's own store. The bug that it mended only cost time. With the slow bucket, nodes now have at most 31 reads and 250 MB, and serve every chunk from 5 s after it is fast again.

## Test

The tests of going round went with the code. `TestAReadKeepsItsTurnWhenItsClientLeavesTheDiskAtWork` in internal/origin shows that no read goes on without a turn, and `TestASectorThatFailsSlowlyIsToldOfThoughItsClientHasLeft` in internal/origin/replica that its verdict is kept.

## Cost

A client's read waited up to 10 s for a hung disk, until [a later fix](read-waits-for-a-hung-disk-or-paused-peer.md#a-clients-read).
