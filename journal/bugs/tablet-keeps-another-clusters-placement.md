# A tablet kept another cluster's placement and settings

Found by an independent fault test, by a model.

## How it showed

A pilot's origin was founded anew with the same keys. A bus followed the new cluster, kept the old one's higher placement number, and took no placed copy. The status stayed "settled".

## Cause

Placements, settings and receipts were ordered by their numbers alone. Reading on, we found that a tablet also took another cluster's lease, that an origin honoured its passes, and that its answers overruled entries of the list.

## Fix

[Each is tied to its cluster](../trial-keys.md#clusters-that-share-keys-all-the-same), and forgotten at a change.

## Test

`clusters_test.go` in tablet and in internal/keep/origin, `TestAnotherClustersTabletSwitchesNoSite` and `TestAnotherClustersAnswerOverrulesNoEntry`.

## Cost

A view ends when its tablet changes cluster.
