# Nodes were ready while no majority could sync

Found by an independent fault test.

## How it showed

With an outside etcd, one node was down and a second's syncs failed. Each command failed after 20 s and named no node, while `/readyz` was 200 on both.

## Cause

Readiness asked only whether a majority had checked etcd. A write also waits until one has synced it.

## Fix

A node that has synced nothing more for 10 s, though it has something to sync, no longer counts toward readiness. The error names it.

The first fix had `/readyz` itself wait 3 s for a sync. An independent test found that with syncs of 2 s, 46 of 74 probes failed while every publish succeeded. Going by the last failed write was no better: 56 of 134 failed.

## Cost

Nodes stay ready for those 10 s.

## Test

`TestAWriteReturnsOnlyOnceItsMarkOutlastsAPowerCut` has the new check. It can't be built without the fix, so only the finder's case was seen to fail.
