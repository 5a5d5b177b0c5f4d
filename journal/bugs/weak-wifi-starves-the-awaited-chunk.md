# Later chunks take weak Wi-Fi from the awaited one

Found by an independent test of the clients, by a model.

## How it showed

`weak-wifi-starves-the-awaited-chunk`: with no cellular and Wi-Fi of 2 Mbps, chunks of 3 MB should take 12.5 s each. Several took 25 s, and one got a 503 after 30 s, while the link brought 5 to 7 MB of later chunks.

## Cause

Later chunks that were admitted go on, and new ones are begun, beside the awaited one or before it.

## Fix

On a tablet without cellular, an overdue chunk that is on its way has the link to itself: gets of later chunks are cancelled, keeping their bytes, and no new ones begin.
A tablet with cellular is unchanged, and so is any simulated city that has it.

The first try only stopped the plan's choices. The rescue of chunks that were due soon asked for them again at each step, and the test still failed.
To cancel everything would also waste a short contact with fast Wi-Fi while the awaited chunk waits for the backhaul. So beside a relay, takes go on unless the Wi-Fi is slower than the film.

## Test

`TestWeakWiFiIsLeftToTheChunkThatIsOverdue` in tablet.

## What is left

Until the chunk is overdue, later ones still share the link. On such a link the film stalls either way.
