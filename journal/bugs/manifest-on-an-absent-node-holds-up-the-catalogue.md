# A manifest that only an absent node has holds up the catalogue

Found by a reading of [an earlier fix](lost-manifest-and-a-stopped-node-stop-the-fleet.md), by a model.

## How it showed

One node of three is stopped, and one title's manifest is damaged on both others. A node that has no outline of it lists no title at all, until the third is started.

## Cause

The catalogue passes over a title only on every node's word that its manifest is lost.

## Why it is open

No fix was tried. To pass over the title on a majority's word would leave an acknowledged title out of passengers' lists and call it lost, though it is whole on the third node. A fix needs a third state, "not readable for now", in lists, plans and the status.

## Test

`TestKnownIssueAManifestOnAnAbsentNodeHoldsUpTheCatalogue` in internal/keep/origin.
