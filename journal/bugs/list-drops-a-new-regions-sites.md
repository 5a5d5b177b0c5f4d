# A list dropped the sites of a new region

Found by an independent test of the operator's tools.

## How it showed

With 100 sites registered, `aps add --list` exited with 0 and dropped a swapped row, two sites 35 km out, and a new region that was begun as documented.

## Cause

Rows far from the rest of their list were dropped before the registered sites were asked.

## Fix

Once any site is registered, those alone judge a position. A row within 200 km of one is kept, and one that is swapped or further away refuses the list. A first list has nothing to be judged by, and is read as `import` reads it.

## What is left

An independent test of the fix read one list twice. The first run dropped a row 110 km out, and the second registered it without a word. A new row far from the rest of its list is now named whenever it is kept.

The two runs still differ. The second can't tell that row from a true outlying site that was added since. Undoing the fix would drop those again, and refusing the first list would stop lists that are read today.

## Cost

A placeholder such as `-1,-1`, which a first list drops, refuses a later one until it is emptied or made `0,0`. A wrong digit that moves a site by under 200 km is only named.

## Test

`TestARowFarFromTheRestOfItsListIsJudgedByTheRegistered`.
`TestAFarRowIsNamedUntilItIsRegistered` and `TestKnownIssueAListReadAgainKeepsTheFarRowThatItDropped` are for a list that is read twice.
