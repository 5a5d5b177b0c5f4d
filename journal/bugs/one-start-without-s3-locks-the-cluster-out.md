# One start with the wrong store locked a restored cluster out

Found by an independent test of the fixes to backups, buckets and outside etcds, by a model.

## How it showed

`one-start-without-s3-locks-the-cluster-out`: a backup was restored with `--s3`, and the node was started once without it. From then on the right flags were refused. No release has this.

## Cause

The first start of an era recorded its flags for good. The restore knew the store, and did not pass that on.

## Fix

A restore or a salvage records the kind of store with the new era. On disks, the first node still gives the number of nodes.

## Test

`TestAFirstStartOnOtherStoresThanTheRestoresIsRefused` in internal/origin.

## Cost

One more record in the staged snapshot.
