# Slow syncs stalled a film that was held

Found by an independent fault test. With 0.9 s for each sync, each 4 s chunk took 5.4 s to be handed over.

## Cause

Six syncs came in a row: file and folder for the view, the meter, and its twin. Before a first chunk came four more for the placement's two records, and four for the manifest and the new view.

## Fix

The files that one answer needs are written side by side, so each answer waits for two syncs. All are still on the disk before its first byte.

A first fix did so only for the twins. It kept the view ahead of the meter, since a chunk whose view could not be saved would otherwise be counted. The count now waits for the view's save, and the meter is saved again without the chunk if that has failed.

A power cut may now leave any of the files as the newer one:

| newer | outcome |
| --- | --- |
| one meter or record of two | They differ only by what nobody has had |
| the meter, and not the view | As after a cut just before the first byte: the passage knows the chunk when the player asks again |
| a new view, and not its manifest | No player has its address. It takes one of 64 places until it is the oldest |

One record for view and meter was not built: it needs a new format, and saves no sync. Writing the twins in place would save one, but a cut could tear both.

The first try gave up three chunks on a full disk where one was enough, since each save made room for itself. `TestChunksMakeWayForAViewAndAPlacementNumber` caught that, and saves now take turns at making room.

## Tests

`TestEachAnswerWaitsForOneRoundOfSaves`, `TestAChunkWhoseViewIsNotSavedIsNeitherGivenNorCounted` and `TestTwinsTakeTheTimeOfOneSaveAndFailIfEitherDoes` in tablet.

## What is left

Viewing time must be on the disk before the player has the chunk. So a disk that takes half of a chunk's length to sync still stalls a film.
