# First contacts kept pages of devices from being saved

Found by an independent test of the fixes to counts, by a model.

## How it showed

While new vehicles kept checking in, another's new version was never saved, and a restart took it back.

## Cause

The new pressing saves shared their place in the round with the usual ones, and kept setting it back.

## Fix

Each urgency has its own place.

## Cost

None.

## Test

`TestPressingSavesTakeNoPagesTurn` in internal/rollout/fleet, which failed before.
