# Slow syncs stalled a film that was held

Found by an independent fault test. With 0.9 s for each sync, each 4 s chunk took 5.4 s to be handed over.

Six syncs came in a row: file and folder for the view, the meter, and its twin.

The meter and its twin are now written at once, which leaves four in a row. Both are still on the disk before the first byte. A power cut may now leave either as the newer. As before, they then differ only by a chunk that no player has had.

`TestTwinsTakeTheTimeOfOneSaveAndFailIfEitherDoes` in tablet shows it.

## What is left

A film still stalls once a sync takes a quarter of a chunk's length, and a new view first saves its manifest and itself. Saving the view beside the meter was rejected: if only the view failed, a chunk that never went out would be counted. One record for both needs a new format, and was not tried. `TestKnownIssueAChunkThatIsHeldWaitsForSyncs` shows it.
