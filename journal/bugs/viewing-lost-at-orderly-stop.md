# Viewing time was lost or counted twice

Found by an independent test of the tablet, by a model.

## How it showed

- `viewing-lost-at-orderly-stop`: 64 s were counted for 96.
- `viewing-lost-at-tablet-kill`: a kill lost all that a player had buffered in the last 10 s.
- `restart-repeats-viewing-time`: 76 s for 60, across restarts in mid-chunk.
- `viewing-misses-chunks-of-mpv`: a chunk that was given just after its successor was not counted.
- `viewing-lost-with-copied-spool`: of three tablets from one disk image, only one was counted.
- `sound-title-counts-subtitles-as-viewing`: a talk of 40 s with a transcript counted as 80.
- In a browser, 10 s of a small title counted as all its 5 minutes, and a pause during an outage as a stall.

## Cause

The count was saved by a timer. What had been counted was guessed from the playhead, which was in memory only. The meter's number was in the spool. The tablet knew only what a player was given.

## Fix

A view's `Passage` says which stretch has been counted. It is saved in one write with the count, before the player has the chunk.
Each start draws a new meter, in a file of its own. An earlier meter is only closed and sent, which every copy does alike. A file that can't be read is left for the next start, and a meter that can't be saved is still sent.
The passenger's page reports what it has shown, and whether it is paused. Receipts are signed, since a stolen access point could make a tablet drop its statements (`TestOnlyTheOriginsReceiptSettlesAMeter`). Subtitles of a title without a picture no longer count.

## Considered, and left

A new meter at each start and nothing more would have filled the origin's ledger within weeks, so ended meters make way.

## Test

In tablet: the seeded `TestEachChunkCountsOnceThroughStopsKillsRepeatsAndSwaps`, `TestAChunkThatGoesOutAsTheTabletStopsIsCounted`, `TestTabletsFromOneImageEachCountAndTheImageOnce`, `TestThePageIsPaidForWhatItShowsAndNotForItsBuffer` and `TestAPlayerThatSaysItHasPausedIsNotStalled`. In internal/viewing: `TestEndedMetersMakeWayOldestFirstAndOthersStay`.

## Cost

One synced write before each chunk of picture, or every 5 s under the page. The spool has `.meter` files, and the earlier `viewing` is sent and deleted.
The origin keeps up to 262,144 more marks, some 4 MB in each save. A claim with no statements says that a meter has ended, and that mark's day is stored negated.
An earlier release's access point or leader gives no signature, so the claim then goes over cellular too, or waits in the spool.
