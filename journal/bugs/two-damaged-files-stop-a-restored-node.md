# Two damaged files stopped a node that had once been restored

Suspected from reading, and reproduced on a lone node.

## How it showed

A node had served since a restore. With `committed` and `revocations` both damaged, it served nothing until an operator deleted the list, as `/readyz` advised.

## Cause

A damaged list [may be a copy from before the restore](unreadable-copy-of-revocations-is-dropped.md), unless the node has served in this era. Only `committed` showed that.

## Fix

Once the catalogue has taken in the saved list, a voter also makes an empty file, `era.N`, whose name says so. To take a damaged `committed` for that sign would be wrong, since a salvaged folder has one from the era before.

## Cost

One empty file for each restore or salvage.

## Test

`TestANodeThatHasServedSinceARestoreDoesWithoutItsDamagedFiles`, which failed before.
