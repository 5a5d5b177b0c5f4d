# A backup dropped the last copy of what a salvage had written off

Found by an independent test of the operator's tools.

## How it showed

A bit flipped in a month's viewing time, and the node was salvaged. `mend` exited 0 and sent nothing. The nightly `backup --keep 1` then deleted the only good copy. A restore from a damaged backup did the same.

## Cause

A new era strikes the blobs that it lacks off the catalogue, and nothing else knew that they were still wanted.

## Fix

They move to a table of their own, `writtenoff`, until the fleet lets go of them. Pruning spares the newest snapshot that has one, and `mend` sends it back.

Leaving them in the catalogue was simpler. But where no backup has one, no node would ever be healed again, and every backup would exit 1.

## Cost

`mend` reads the origin's snapshot first. A spared snapshot keeps its titles' room too.

## Test

`TestViewingTimeThatANewEraWroteOffOutlastsPruningAndCanBeMended`
