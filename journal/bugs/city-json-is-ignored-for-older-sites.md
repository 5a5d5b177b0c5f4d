# A city's usual disk was ignored for older sites

Found by an independent test of the fixes to counts and rollouts, by a model.

## How it showed

Sites that c202f09c had loaded kept 300 GB when `city.json` went to 1,000.

## Cause

A site followed the city only if a load had noted that, which it did only for new sites.

## Fix

One that no file has given an amount also follows, if it has the city's usual one or the default.

## Cost

A command that gave just the default before the first load is not told from it.

## Test

`TestASiteThatNoLoadHasSeenFollowsTheCitysUsualDisk` in internal/rollout/fleet, which failed before.
