# Each way of a line got the whole shape

Found by an independent test of the imports and the clients, by a model.

## How it showed

Both directions and a short turn shared one shape, out and back. The bus that went west read ahead for the sites to the east.

## Cause

`lines` turned a shape round if need be, but did not cut it to the stops, as `import` does.

## Fix

It takes the course that `import` fits. That had a fault of its own: a short trip that began on the way back was put on the way out. Of equal fits the shortest is now taken.

## Cost

`roadside lines` must be run again to mend what it loaded.

## Test

`TestAWayHasOnlyItsOwnPartOfAShape` in internal/cli, which failed before.
