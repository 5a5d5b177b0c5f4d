# Only 4,000 vehicles of one credential were listed

Found by an independent fault test on the real programs, by a model.

## How it showed

The 4,001st was in no row and no count, and nothing was logged.

## Cause

A row's page was chosen by its credential's name, and a full page dropped further rows.

## Fix

Pages [fill in order](new-leader-forgets-heard-tablets.md). One credential may have 240,000 rows of 300,000, and the leader logs any that find no room.

## Cost

A stolen credential can fill more of the list than before, until it is revoked.

## Test

`TestAllVehiclesOfOneCredentialAreListedByTheNextLeaderToo` in internal/rollout/fleet.
