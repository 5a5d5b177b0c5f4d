# One node counted twice toward a majority

Found by an independent test of the origin, by a model.

## How it showed

`one-node-counted-twice`: a dead node's address led to node 1. A title was acknowledged with its chunks on that disk alone, and was lost with it.

## Cause

Calls between nodes accepted any origin node's certificate. Only the reports compared names.

## Fix

`peer.Group.Send`, through which every put, count and comparison goes, takes an answer only from the node that the certificate names.
A node also refuses a call that was meant for another address, since a second cluster on the same keys has the same names.

## Test

`TestOneNodeAtTwoAddressesCountsOnce` in internal/origin/replica, and `TestANodeOfAnotherClusterCountsNoCopy` in internal/origin.

## Cost

Calls between nodes have the header `Roadside-Addressee`, which older nodes ignore.
