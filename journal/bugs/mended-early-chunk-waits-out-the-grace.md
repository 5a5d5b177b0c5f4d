# An early chunk that the origin had denied waited out the grace period

Found by an independent test of the fleet on real processes, by a model.

## How it showed
`mended-early-chunk-waits-out-the-grace`: six minutes after the origin's copy was mended, the chunk had no copy in the fleet.

## Cause
With the chunk left out, the early stage counted as done. The leader looked again only after the bulk.

## Fix
The early stage is due again when such chunks are no longer barred, four minutes after they were given up.

## Test
`TestAMendedEarlyChunkDoesNotWaitOutTheGrace` in `internal/faultsim`.

## Cost
While the chunk stays missing, a round of early repair about every five minutes of the grace period. The status names the title until the bulk has ended, even once the chunk is back.
