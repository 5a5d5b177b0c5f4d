# Purged chunks came back with a rolled-back disk

Found by an independent test of the origin, by a model.

## How it showed

`purged-chunks-return-with-a-rollback`: one disk was put back to before a purge. All three nodes then served the purged title's chunks.

## Cause

Only the catalogue recorded that a node had swept.

## Fix

Each store's folder has a file `swept`, with the last request that was carried out on it. A node sweeps if that is not the catalogue's.
The note goes back with the packs, so this also covers `titles/` alone, which a sweep at each rejoin would miss.

## Test

`TestAPurgeOutlastsARollback` in internal/origin.

## Cost

A new file. Where there has ever been a purge, a node sweeps once after the upgrade and after a replacement, so a publish that is under way may send its chunks again.
