# Going round a slow disk hid its bad sectors, and tripled a busy one's load

Found by an independent test of the origin, by a model, just after [the change that caused it](bug-read-waits-for-a-hung-disk-or-paused-peer.md). No release had it.

## How it showed

- A sector gave its error after 2 s. Nothing was logged or healed, and the node stayed `HEALED`.
- After 16 requests for a chunk whose sector hung, the node read no chunk at all, and stayed `HEALED`.
- With reads queued for over half a second on all three disks, the origin gave a third of what they could.

## Cause

When a peer's copy came first, the node cancelled its own read, and so lost its verdict. Each request for the chunk left one more hung read. And a busy disk was taken for a hung one, so each chunk was read on all three.

## Fix

A read that nobody waits for goes on to its end. Meanwhile requests for that object try the peers first. The peers are not asked while slow reads keep ending well: quick ones don't count, since they may come from memory.

On real processes the first sector is healed, the second leaves the other chunks readable and the node not `HEALED`, and the busy disks give 100%.

## Test

internal/origin/replica/slow_test.go.

## Cost

On a disk that is both busy and has a sector that hangs, a read of that sector waits up to 10 s, or until the client tries another node. A read from a bucket goes on for up to 30 s after its client has left.
