# Rolling power cuts blinded the leader for good

Found by an independent test of rollouts, by a model.

## How it showed

Of 20 sites, 9 went off and were repaired around. As they returned, 6 others went off. With 14 up, the leader said that most were out of reach, and neither repaired nor planned.

## Cause

It counted only the sites that the active placement required, and heard 5 of those 11. Only a new placement could have required the other 9.

## Fix

Every site that is heard counts, unless it is retired. A silent one still counts only if it is required, or sites that died long ago would add up to blindness.

## Cost

None was measured. It is still one pass over the fleet when a site comes or goes.

## Test

`TestADistrictThatReturnsAsAnotherGoesOffBlindsNoLeader` in internal/sim/faultsim. Both of its forms failed before.
