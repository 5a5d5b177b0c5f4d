# Slow syncs stalled a full bus

**Found by** an independent fault test.

**How it showed.** With syncs of 0.8 s, forty players of a film that the box held fell 80 s behind in a minute. Eight did not.

**Cause.** Each chunk waits for a save of its view's file, and the spool ran 16 saves at once. Two more lines had been drawn for one passenger. A view's sound could not even be chosen while its picture was being saved, so their saves came in turn. And all manifests were saved under one lock, so the last of forty who boarded would have waited a minute.

**Fix.** The spool runs 128 saves at once. A view's lock is free during its save, and whatever comes meanwhile shares the next. Each manifest has a lock of its own.

**Tests.** `TestABusloadsSavesGoSideBySide` and `TestChunksThatBeginDuringASaveShareTheNext`.

**Cost.** A disk that hangs can tie up 128 threads, for 16. A disk that takes its syncs strictly in turn gains nothing: that would need one file for all views, and so a new format.
[Syncs of half a chunk's length](slow-syncs-stall-a-held-film.md#what-is-left) still stall a film.

**What is left.** In eight later runs of one version of the code, the worst player was 14, 14, 15, 15, 18, 21, 22 and 22 s behind, and the aim was 20. None lacked a frame. In the slow runs all but the first four players lost 4 to 8 s more. Those runs had the program on a disk and the others in memory, but the cause was not traced.
