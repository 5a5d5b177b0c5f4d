# The spare copy of the revocations outlived a wiped folder

A lead from an independent test of keys and revocation, by a model, shown by the test below.

## How it showed

A device's disk failed at a revocation, so the list went into `$TMPDIR`. Its folder was then wiped, for a cluster that was founded anew with the same keys. The device took the former
cluster's list from the spare copy, and passed over the new one's revocations, whose versions were lower.

## Cause

Only the folder's path tied the copy to it.

## Fix

The copy says whether the folder had a list. If it had, and now has none, the copy is deleted.

To drop it beside any folder with no list would be shorter, but a spool that was never writable has only that copy. A wipe of such a folder changes nothing that can be seen, so its copy stays until the machine restarts.

## Test

`TestASpareCopyIsWipedWithItsFolder` and `TestASpareCopyStandsInForAListThatTheDiskNeverTook` in internal/revocation.

## Cost

None. No release has the copy's earlier format.
