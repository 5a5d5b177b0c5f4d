# A wait for the tablet's own disk is not counted as a stall

**Found by** an independent load test, in which a box with slow syncs showed 64 s of stalls for about 800.

**Cause.** A chunk counted as played once it was in hand, but is given only after its viewing time is saved. The player's next request then came late, which passed for a pause.

**Fix.** The time for which that save outlasts what the player has is a stall. A wait before the request reaches the engine, as for a seat's saved view, is still not seen. I did not repeat the load test.

**Test.** `TestAWaitForTheTabletsOwnDiskIsAStall`.
