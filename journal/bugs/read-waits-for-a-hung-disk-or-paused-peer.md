# A read waited for a hung disk, or for a paused peer, though another node had the object

Two leads from independent tests of the origin, by a model.

## How it showed

- A node with a hung disk gave a client no blob within 8 s. The test below shows it with a store that hangs.
- A forecast was set while a node was down. Just after its restart one peer was paused, and it answered `/v1/titles` with 503 for 4 s. On real processes that showed in one round of six.

## Cause

Only the node's own reads, as for a plan, [asked the peers beside a slow disk](leader-with-hung-titles-stops-repair.md). A client's waited out the 10 s after which a read counts as hung.

A node that lacks an object asked one peer, and the next after a second. That was just how long the list of titles waited for the forecasts.

## Fix

For a caller who waits, the next peer is asked after 200 ms in which no byte has come at all. Twelve rounds on real processes then had no 503.

A node that restarts while a peer is already paused also answers 503, and names that peer. That is no bug: it [waits to check that its disk has not been rolled back](../origin-rollback.md).

## A client's read

For a while it went round the disk after half a second, as the node's own do. [That made worse bugs, twice, and was undone](going-round-a-slow-disk.md). The third try avoids each:

- The node's own read keeps its turn and goes on, so its verdict is kept and reads can't pile up.
- A peer is asked after 2.5 s. The product's clients have gone to the next node by then, so they cause no second read.
- A node makes one such detour at a time. Beside a hung disk each takes milliseconds. Beside busy ones it adds one read to eight or more.

That try broke an earlier fault test at first. Clients that were answered early asked again while the hung reads still held every turn, and 8 of 16 got 503. A read that gets no turn now takes the detour too, if peers have answered for half of the turns.

## Test

`TestAReadGoesRoundAPausedPeerWellWithinASecond` in internal/origin/replica. `TestAClientsReadGoesRoundADiskThatHangs` in internal/keep/origin.

## Cost

An object that a node lacks may be sent twice, if the first peer takes over 200 ms to begin.
