# A site forgot a full bus's passes

**Found by** an independent fault test.

**How it showed.** Forty seats played forty films of 30 tracks beside a site that held them, with the origin down. About 32 stalled for 20 to 40 s of a minute.

**Cause.** A connection was cleared for 1,024 tracks, and the pass that went beyond that wiped all the others. A box has one connection for all its seats.

**Fix.** A connection keeps one entry for each version, for 192 versions and 12,288 tracks, which is 48 titles of the largest kind. Beyond that the one that has gone unused for longest goes. The origin's yes for an offer is kept in the same way.

**Test.** `TestAConnectionKeepsABusloadsPassesAndGivesUpTheLeastUsed`.

**Cost.** A request searches a list, and not a map. A connection can take about 120 kB for passes, which is no more than before, since a version's tracks now share one permit.
