# Rolling maintenance got no cover

Found by an independent test of rollouts and repair on real processes, by a model.

## How it showed

Twenty sites were to be away in ten pairs, three minutes each. Nothing was covered, and the status was `settled`.

## Cause

Every absence was ignored once over half of the fleet was to go within 20 minutes, together or not.

## Fix

Up to half are covered, the soonest first.

That alone left no early chunk without a copy, but six copies short as the first pair went: chunks that most sites hold had only ten sites to go to. Covering each pair only once the last has gone would give three minutes' notice, where a district needs fifteen. So the first to go are covered by themselves, and then the rest.

The census was also taken anew only if the number of absent sites changed, and not if one took another's place.

## Cost

Later waves have only half of the fleet as stand-ins, so a chunk that more than half hold can't be covered in full for them.

## Test

`TestRollingMaintenanceIsCoveredInItsOrder` in internal/rollout, which failed before.
