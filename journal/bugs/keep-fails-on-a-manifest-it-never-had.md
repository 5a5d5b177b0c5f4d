# --keep failed on a manifest that the backup never had

Found by an independent fault test, by a model.

## How it showed

A backup reported a lost manifest, and its title was purged. Each later `backup --keep` exited 1 and freed nothing, until that snapshot had aged out.

## Cause

A prune read every kept snapshot's manifests, and failed on an absent one.

## Fix

An absent manifest holds nothing. One that is damaged or can't be read still stops the sweep, and the error names the snapshot.

A reading had also suggested that a prune keeps one of two copies unread. It did not show: opening the folder reads both, and `TestPruningKeepsTheGoodOneOfTwoCopies` passes at c202f09c. The store now reads the copy that stays at each erasure too, and a prune holds another if that is damaged.

## Test

`TestABackupIsPrunedBesideASnapshotWhoseManifestItNeverHad`.

## Cost

None.
