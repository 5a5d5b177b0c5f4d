# A slow disk was taken for a damaged one

**Found by** an independent fault test.

**How it showed.** A node that led etcd was cut off with commands under way. When it came back its syncs took 4 s. It logged that etcd's log "ends at entry 506, and had reached 552", threw its metadata away, and had no vote until it had caught up.

**Cause.** The audit wants the log's files to reach as far as the memory. A new leader overwrites uncommitted entries, which shortens the files at once and the memory only after the sync. All three reads fell within that sync.

**Fix.** Shorter files pass if they show the overwriting: their last entry has another term than the memory's at that place, and they know of a later term than the memory's last entry. Files that have lost their end fail one of the two. They must still reach the last entry known to be applied. A pause between the reads was not taken, since no length suits every disk.

**Test.** `TestALogThatANewLeaderShortensIsNotTakenForDamaged`.

**Cost.** None.
