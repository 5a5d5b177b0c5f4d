# A refused chunk waited for the next plan

Found by an independent test of the relays' fixes, by a model.

## How it showed
All origin nodes were paused, and half a second later a tablet came to a site whose neighbours had its next chunk. That came after 16 s.

## Cause
While the origin is suspect, a site says `backhaul-busy`. The tablet spent all its retries within a second, and put the chunk among the refusals, which only the next plan cleared.
[The earlier fix](backhaul-blip-stops-the-film.md) had covered one verdict, `no-backhaul`.

## Fix
Whatever the verdict, a refusal of the chunk that is next to be played lasts 2 s, if cellular can't bring it.

## Test
`TestAChunkWithNoOtherWayIsAskedForAgainSoonAfterAnyRefusal` in `internal/fetch`. Without the fix the chunk is admitted after 15 s.

## Cost
A site that can't serve a stalled viewer refuses about seven requests from it every 2 s, where it was every 15.
