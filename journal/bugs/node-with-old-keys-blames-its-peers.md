# A node with the wrong keys blamed its peers

Found by an independent test of keys and revocation, by a model.

## How it showed

`node-with-old-keys-blames-its-peers`: a node started with keys two steps old waited for ever for two sound nodes, and advised emptying their folders.

## Cause

Keys were checked against the catalogue, which the node could not reach with them. A failed handshake counted as an absent peer.

## Fix

The transport between nodes notes a certificate that either end does not accept. The node's reason for waiting, and its row in `roadside nodes`, then name the keys. That covers another cluster's keys too. The node does not exit, since a handshake does not prove whose keys are wrong.

## Test

`TestANodeWithOldOrForeignKeysNamesThem` in internal/origin.

## Cost

One store in a map for each request between nodes.
