# Nodes on empty folders served whatever an outside etcd held

The first was found by an independent test of backup and restore, by a model. The others were known from reading.

## How it showed

- After a restore onto an etcd whose keys were not deleted, the restored node exited, and the others served the old catalogue.
- If etcd went back and every folder was lost, nobody noticed.
- One start of all nodes on empty folders, as with volumes that are not mounted, made every blob seem lost. The leader would then drop the active placement.

## Cause

Only a folder can show that an etcd is its cluster's, and has not gone back. An empty one showed nothing, and was taken to agree.

## Fix

With disks and an outside etcd, an empty folder serves only if its era has never served, or another node is ready. Otherwise it waits, and `/readyz` gives the remedies. A file marks a folder that has served, since an origin may have no objects. With a bucket, the bucket's notes already decide.

One ready node turned out to be [too few](most-disks-lost-beside-an-outside-etcd.md).

To have `restore` replace etcd's keys would let a trial restore destroy a live cluster.

## Test

`TestARestoreOntoAUsedOutsideEtcdServesNothingUntilThatIsEmptied` and `TestEmptyFoldersServeAnOutsideEtcdOnlyBesideAMajorityOfOldOnesOrAfterASalvage` in internal/origin.

## Cost

The file `blobs/served`. After every folder is lost, the origin is down until an operator salvages or restores it.
