# Views that began together counted no start

**Found by** an independent test of the history. 30 passengers opened a film at once and waited 6 s. The history had 8 starts, as in release 6.

**Cause.** A box keeps few idle views in memory. One that was read from the spool again was taken to be in mid-film.

**Fix.** A view's `Opening` stays with its seat while the view is out of memory, with the look-up's time and the first request's. After a restart, a view counts a start if its passage shows no viewing.

**Test.** `TestEachViewCountsOneStartThoughItLeavesMemory`.

**Cost.** 24 bytes a view. A start that spans a restart counts only its wait since then. A player that reports, and had a chunk but had shown nothing at a restart, counts a second start.
