# A disk with a bad sector in most copies never refilled

Found by an independent test of the fleet on real processes, by a model.

## How it showed
`bad-sector-in-most-copies`: after 170 s the site offered none of 200 chunks, and had rewritten none of 197 bad sectors.

## Cause
Eight unreadable copies were taken for a disk that had gone, which is never written to.

## Fix
Before it says so, the site writes a free block, syncs it and reads it back. If that works, each copy is judged by itself.

## Test
`TestADiskWithABadSectorInEveryCopyIsFilledAgain` in `internal/ap`.

## Cost
One block and one sync a second while random copies fail. The first form of this [read the block from memory](probe-is-answered-from-memory.md).
