# A cluster swept a bucket that was another's

Found by an independent test of S3 and an outside etcd, by a model.

## How it showed

`s3-emptied-etcd-sweeps-the-bucket` and `s3-emptied-etcd-sweeps-placements`: nodes founded a new cluster on an etcd whose volume was not mounted, and deleted every title, or the placements and viewing time. `s3-trial-restore-sweeps-the-live-bucket`: a backup that was tried out with the live `--s3` did the latter, unasked.

## Cause

A sweep deletes all that the catalogue does not name, and nothing said whose the bucket was.

## Fix

A cluster has an identity, which no backup carries. The bucket has a note of it, and of how many changes the catalogue has had. A node checks both before it serves, every 2 s, and before each step of a sweep. No cluster is founded beside objects, and `restore` takes a used bucket only with `--take-bucket`. A bucket with no note is adopted if it holds an object that the catalogue names.

## Test

`TestNoClusterIsFoundedBesideAnothersObjects`, `TestARestoreTakesAUsedBucketOnlyIfToldTo` and `TestMetadataThatIsOlderThanItsBucketMustBeSalvaged` in internal/origin.

## Cost

Each node reads two small objects every 2 s, and writes one every 30 s, or every 2 s during changes. A restore into the old bucket needs a flag.
