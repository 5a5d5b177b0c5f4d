# Nodes were ready while no majority could sync

Found by an independent fault test.

## How it showed

With an outside etcd, one node was down and a second's syncs failed. Each command failed after 20 s and named no node, while `/readyz` was 200 on both.

## Cause

Readiness asked only whether a majority had checked etcd. A write also waits until one has synced it.

## Fix

Readiness waits for that too, and the error names the nodes whose disks lag.

## Cost

`/readyz` asks the peers once more, and takes 3 s to fail.

## Test

`TestAWriteReturnsOnlyOnceItsMarkOutlastsAPowerCut` has the new check. It can't be built without the fix, so only the finder's case was seen to fail.
