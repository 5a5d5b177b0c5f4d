# A backup replaced its only snapshot with a thinner one

Found by an independent test of backup and restore, by a model.

## How it showed

`backup-of-empty-origin-replaces-good-one`: a lone origin lost its disk, the nightly backup exited 0, and restoring it gave no title. `backup-after-salvage-drops-titles` and `backup-after-older-restore-drops-titles` lost two titles of three in the same way.

## Cause

The folder had one snapshot, which each run replaced if the keys matched.

## Fix

Every snapshot is kept. `restore` says which it takes and which others hold titles that it lacks, and takes `--snapshot`. An origin that neither continues the latest snapshot nor is in a later era is refused. A snapshot of a newer format is no longer overwritten, nor is a folder that `salvage` has prepared.

## Not done

A rule on eras alone does not work: after a salvage the thinner snapshot has the higher era. Refusing that one would leave a salvaged origin with no backups.

## Test

`TestAnOriginOnAnEmptyDiskIsNotBackedUpOverTheLostOne` and `TestABackupKeepsTheSnapshotThatHasWhatARestoreUndid` in internal/origin.

## Cost

One snapshot of disk for each run, and `restore` reads them all. Earlier programs still read `snapshot.cbor`.
