# An access point kept to an origin node whose link lost packets

Found by an independent test of the origin under faults, by a model.

## How it showed

`ap-keeps-to-a-lossy-origin-node`: one node lost 20% of what it sent. Pulls stalled, were asked for again at the same node, and were withdrawn, beside two sound nodes.

## Cause

The client moved to the next node when an answer was late to begin, but not when its body stalled.

## Fix

A body that its reader gives up on as silent moves the client on too.

## Test

`TestANodeWhoseChunkStallsIsPassedOver` in internal/originapi.

## Cost

An access point whose own backhaul stalls goes round the nodes, and opens a connection to each.
