# Spare room leaked until a site could relay nothing

Found by an independent test of the access points on real processes, by a model.

## How it showed
`relay-during-delete-ends-relays`: after titles were withdrawn under their viewers, an idle site admitted relays and withdrew them, for good.

## Cause
Only the scheduler evicts. Each caller told it what it assumed had become of a chunk, but the store changes without the lock. A chunk that was pulled during the sync of its deletion was forgotten, and stayed in the store. So did that of an abandoned pull which ended as the next began.

## Fix
`recount` looks at the store, and makes the scheduler agree. It follows each deletion, fill, pull, eviction and failed read.

## Test
`TestChunksThatAreRelayedWhileTheirCopiesAreDeletedCanStillBeEvicted` in `internal/ap` holds the sync, relays a seeded choice of chunks, and compares the two accounts.

## Cost
Two look-ups in memory for each such event.
