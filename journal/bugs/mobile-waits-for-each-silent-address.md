# The Android library waited 5 s for each silent address

Found by an independent test of the imports and the clients, by a model.

## How it showed

The origin's name had three addresses, the first two silent. The first title got 503 after 7.5 s.

## Cause

The app resolves names, so Go's own racing of addresses doesn't apply, and ours tried them in turn.

## Fix

Each is tried 250 ms after the one before, and the first connection wins.

## Cost

Slow links may see a second connection begun and dropped.

## Test

`TestSilentAddressesHoldUpNoLaterOne` in tablet/mobile, which failed before.
