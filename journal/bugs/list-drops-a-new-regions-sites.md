# A list dropped the sites of a new region

Found by an independent test of the operator's tools.

## How it showed

With 100 sites registered, `aps add --list` exited with 0 and dropped a swapped row, two sites 35 km out, and a new region that was begun as documented.

## Cause

Rows far from the rest of their list were dropped before the registered sites were asked.

## Fix

Once any site is registered, those alone judge a position. A row within 200 km of one is kept, and one that is swapped or further away refuses the list.

## A list that is read twice

An independent test of the fix read one list twice. The first run dropped a row 110 km out, and the second registered it without a word. A new row far from the rest of its list is now named whenever it is kept.

The two runs still differed, since a first list was read as `import` reads it. The second can't tell that row from a true outlying site that was added since, and undoing the fix would drop those again.
So a first list with such a row is now refused: it had exited 0 with a site unregistered. To keep and name the row would have made the runs agree too, but a site keeps its index for good, and nothing vouches for that one.

## Cost

A placeholder such as `-1,-1` refuses a list until it is emptied or made `0,0`. A wrong digit that moves a site by under 200 km is only named.

## Test

`TestARowFarFromTheRestOfItsListIsJudgedByTheRegistered`.
`TestAFarRowIsNamedUntilItIsRegistered` and `TestAFirstListWithAFarRowIsRefused` are for a list that is read twice.
