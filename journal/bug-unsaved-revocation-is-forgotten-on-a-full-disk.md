# An origin node forgot a revocation that its full disk could not save

Found by the project's own `TestAFullDiskOpensNoDoor`, which failed in 3 of 75 runs on a busy machine.

## How it showed

The disk filled between a revocation and the saving of the list. Restarted, the node had no room for etcd, went by the older list, and served chunks to the revoked tablet.

## Cause

A failed save was only logged.

## Fix

It now leaves an empty file, `revocations.outdated`. A node that starts beside that lets no client in until it has caught up, as with a damaged list.
`TestAFullDiskOpensNoDoor` expects service, so it now waits for the save before it fills the disk.

The list is saved just after a revocation is acknowledged. A node that is killed in between, or is down at the time, and then starts on a full disk, still serves chunks by its older list. So does one with no room for an empty file.

## Test

`TestARevocationThatCouldNotBeSavedOpensNoDoor` in internal/origin.

## Cost

Such a node serves no chunks until it has room.
