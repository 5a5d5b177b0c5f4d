# An origin node forgot a revocation that its full disk could not save

Found by the project's own `TestAFullDiskOpensNoDoor`, which failed in 3 of 75 runs on a busy machine.

## How it showed

The disk filled between a revocation and the saving of the list. Restarted, the node had no room for etcd, went by the older list, and served chunks to the revoked tablet.

## Cause

A failed save was only logged.

## Fix

It now leaves an empty file, `revocations.outdated`. A node that starts beside that lets no client in until it has caught up, as with a damaged list.
`TestAFullDiskOpensNoDoor` expects service, so it now waits for the save before it fills the disk.

The list was also saved only just after a revocation was acknowledged, so a node that was killed in between started on the older one. A lone node now saves it before it answers a `revoke` or a `token`.

That left [several nodes, and enrolments](full-node-serves-by-an-older-list.md).

## Test

`TestARevocationThatCouldNotBeSavedOpensNoDoor` and `TestALoneNodeSavesARevocationBeforeItAnswers` in internal/origin.

## Cost

Such a node serves no chunks until it has room. A lone node writes the whole list before it answers each revocation.
