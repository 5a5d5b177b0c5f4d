# A full disk lost the report of its own refusals

**Found by** an independent test of the history. Out of range, a tablet with a full disk refused five players and was stopped in order. The history had none, and named nothing.

**Cause.** The save at the stop had no room.

**Fix.** A running tablet holds 256 KiB in `reports.room`, and deletes that just before the save. The save may also give up chunks.

**Test.** `TestAStopOnAFullDiskKeepsAFullOutbox`.

**Cost.** 256 KiB of each spool, written unsynced at a start that lacks it. Another program may take the room between the two steps, and [a disk that was full from the start](../reports-confirmed.md#what-stays-open) has none to hold.
