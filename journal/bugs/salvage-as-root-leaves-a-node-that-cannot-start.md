# `salvage` left its operator two surprises

Found by an independent test of backup and restore, by a model.

## How it showed

`salvage-as-root-leaves-a-node-that-cannot-start`: the service could not read the file that root had staged. `salvage-voids-all-tokens`: printed enrolment tokens no longer worked, and nothing had said so.

## Cause

The file was root's alone. The tokens are left out on purpose, since one may have been used on the lost nodes.

## Fix

The file gets its folder's owner. `salvage` and the manual say that the tokens are void: keeping them would let one work twice.

## Test

`TestASalvageByRootLeavesTheFolderToItsOwnerAndNamesTheTokens` in internal/origin.

## Cost

None.
