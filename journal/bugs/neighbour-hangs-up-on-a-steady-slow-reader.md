# A neighbour hung up on a slow site that was reading steadily

Found by the project's own tests on starved cores.

## How it showed
`TestAQueuedRelayThatOnlyASilentOriginHasIsWithdrawnBeforeItsTurn` failed now and then: the relay ahead in its queue, at 200 kB/s, ended with "unexpected EOF".
On an idle machine, a site with 60 kB/s got 270 kB of a chunk from its neighbour, and the rest from the origin. In an outage it would have had no source.

## Cause
An upload for viewers ended if one write took 1.2 s. A write waits until much of the kernel's queue of 128 kB has gone, which takes a slow site that long however steadily it reads.

## Fix
The limit also allows the time that this queue takes at the least rate which the asker named.

## Test
`TestANeighbourWaitsForASlowSiteToTakeWhatTheKernelHolds` in `internal/ap`.

## Wrong guesses
That the test silenced the origin before its pull had found the neighbour.

## Cost
A site that freezes keeps its part of the uplink longer: by 0.1 s for a usual backhaul, and by 0.4 s in an outage. A slow one keeps it longer still, but has a smaller part.
