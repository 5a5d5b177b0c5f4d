# Nodes that began before their disks lost the catalogue

Found by an independent test of the operator's tools, with two of the same kind.

## How it showed

- After a power cut, three nodes started before their disks were mounted, and founded an empty cluster on the disks below. As each disk came, its node wrote the empty cluster's `member.json` over the real one. All three sound disks then rejoined the empty cluster.
- A lone node was killed as its disk went. It founded a cluster below the mount point, and acknowledged a title that was gone once the disk was back.
- A backup whose disk was mounted in mid-run exited 0, with a snapshot that could not be restored.

## Cause

[The pin](unplugged-disk-fills-the-flash.md) refused only a bare mount point. A folder that had just been covered passed, until the watch had looked, and all through the orderly stop.
And only a daemon that saw its disk fail left a note, in a folder that a reboot empties. Backups had no pin.

## Fix

A process that keeps files open makes nothing in its folder once that leads to another device. Backups, restores and salvages are pinned as the daemons are.

Every start also notes the mount point in a folder that outlasts a reboot. A bare mount point can't be told from a new, empty disk, so nothing starts there until the operator deletes the note.
We had given that up once, since it refused an operator who took a node's disk away to salvage it. So an origin node that never saw its disk fail may still join a cluster from there, or follow a restore. It may not found an empty one, which is the step that loses.

## Tests

`TestAnOriginFoundsNoClusterBelowItsDisk` and `TestABackupIsNotBegunBelowItsDisk` failed before. `TestADiskThatIsMountedOverARunningDaemonEndsIt` now also tries to write. All three cases were run again on real disks.

## Cost

One more `stat` for each new file. A site or a tablet whose disk is gone for good stays down until somebody deletes the note, where a reboot used to do.

## What is left

A bind mount from the same file system is not seen, and an app that links the tablet as a library pins nothing. With no note, as at a first start, etcd's own files and all deletions go by path for up to a second after a disk has covered the folder.
