# A lost manifest and one stopped node left the fleet with no leader

Found by an independent fault test, by a model.

## How it showed

One title's manifest was lost, and the status said so. When one node of three then stopped, no other could lead, and passengers' lists got 503.

## Cause

The catalogue passes over a title only on every node's word that its manifest is lost, and it asked for that word again each time.

## Fix

The verdict stands until the manifest has been read. It is saved in place of the outline, so it outlasts a restart. The manifest is still looked for at each use, for a second at most.

A passengers' list that lacked the title was also kept after a mend, until some title changed. Such a list now lasts 5 s.

## Left

A manifest that may be only on a node that is away still holds up the catalogue. To pass over it would deny a title that was acknowledged.

## Test

`TestALostManifestAndAStoppedNodeLeaveTheRestOfTheCatalogue` and `TestATitleIsListedAgainOnceItsManifestIsMended` in internal/keep/origin. Both failed before.
