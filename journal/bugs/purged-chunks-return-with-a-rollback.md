# Purged chunks came back with a rolled-back disk

Found by an independent test of the origin, by a model.

## How it showed

`purged-chunks-return-with-a-rollback`: one disk was put back to before a purge. All three nodes then served the purged title's chunks.

## Cause

Only the catalogue recorded that a node had swept.

## Fix

A node [sweeps at every start](purged-chunks-arrive-late-and-stay.md#a-restart-forgot-such-a-write). That also covers `titles/` alone, which a sweep at each rejoin would miss.
At first a file `swept` in each store named the last purge, and went back with the packs.

## Test

`TestAPurgeOutlastsARollback` in internal/origin.

## Cost

A publish that is under way may send its chunks again.
