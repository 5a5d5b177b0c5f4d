# On weak Wi-Fi the first chunk came after later ones

Found by an independent test of the tablet, by a model.

## How it showed

`weak-wifi-starves-the-first-chunk`: at 1.5 Mbps without cellular, a start took 13 to 30 s while the link brought later chunks.

## Cause

The deadline went by the site's usual rate, so the access point refused it. After three tries the chunk waited for the next plan.

## Fix

Without working cellular, the awaited chunk is asked for with twice the time at each refusal. Nothing is read ahead until it is whole.

## Test

`TestAChunkWithNoOtherWayIsGivenTheTimeThatAWeakLinkNeeds` in internal/fetch.

## Cost

Up to six more requests for such a chunk. A view with working cellular is unchanged.
