# Copied revocations were ignored after a rotation

Found by an independent test of the fixes to embargoes and keys, by a model.

## How it showed

After an orderly rotation and a restore, the operator copied in an old `revocations` file, as the manual advises. A revoked operator then withdrew a title.

## Cause

[The first fix for a thief's list](serving-node-brings-back-a-leaked-keys-revocations.md) dropped what a retired key had signed at every node. No signature tells a thief's list from a true one.

## Fix

Only a serving node drops it, since its folder outlives a restore unasked. A voter has it only if the operator put it there, and the recovery from a leak says not to.

## Cost

None.

## Test

`TestAListThatIsCopiedIntoARestoredFolderHoldsAfterARotation` in internal/keep/origin, which failed before.
