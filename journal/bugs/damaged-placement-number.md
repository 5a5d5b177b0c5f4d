# One damaged file took a tablet back to an older placement

Found by a model that compared the documents with the brief's promises.

## How it showed
It was read in the code. With the spool's `placement` damaged, a tablet took the first signed placement that it met, which could be older than one that it had worked under.

## Cause
The number was kept once. Nothing else can give it back: a tablet may have no way to the origin, and an access point may lag.

## Fix
It is saved in two files before the tablet works under it. A start takes the newer of the sound ones, and writes the other again.
A tablet that loses both at once is as a new one.

## Test
`TestDamagedSavedFilesAreNeverBelieved`, which had expected the loss, and `TestPlacementNumberOutlastsTheLossOfEitherFileInTurn`, in `tablet`. Both fail without the fix.

## Cost
A second synced write for each new placement, which comes every few minutes at most.
