# A list dropped the sites of a new region

Found by an independent test of the operator's tools.

## How it showed

With 100 sites registered, `aps add --list` exited with 0 and dropped a swapped row, two sites 35 km out, and a new region that was begun as documented.

## Cause

Rows far from the rest of their list were dropped before the registered sites were asked.

## Fix

Once any site is registered, those alone judge a position. A row within 200 km of one is kept, and one that is swapped or further away refuses the list. A first list has nothing to be judged by, and is read as `import` reads it.

## Cost

A placeholder such as `-1,-1`, which a first list drops, refuses a later one until it is emptied or made `0,0`. A wrong digit that moves a site by under 200 km is no longer caught.

## Test

`TestARowFarFromTheRestOfItsListIsJudgedByTheRegistered`.
