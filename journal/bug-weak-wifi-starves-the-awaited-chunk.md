# Later chunks take weak Wi-Fi from the awaited one

Found by an independent test of the clients, by a model.

## How it showed

`weak-wifi-starves-the-awaited-chunk`: with no cellular and Wi-Fi of 2 Mbps, chunks of 3 MB should take 12.5 s each. Several took 25 s, and one got a 503 after 30 s, while the link brought 5 to 7 MB of later chunks.

## Cause

Later chunks that were admitted go on, and new ones are begun, beside the awaited one or before it.

## Fix

None was tried: the bug is open. Package fetch orders those transfers, and the simulator's published figures rest on its policy, so a change needs them measured again.

## Test

`TestKnownIssueWeakWiFiIsSharedWithLaterChunks` in tablet.

## What is left

Time only. On such a link the film stalls either way, and what was read ahead is kept.
