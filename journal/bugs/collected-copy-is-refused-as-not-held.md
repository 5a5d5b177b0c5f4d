# A relay of a copy that was being collected was refused as not held

Found by an independent check of the promises, in one request of 18,199.

## How it showed

Just after a switch of placement, a site refused a relay as `not-held` 25 ms after it had admitted the same chunk.

## Cause

A stored copy that is not on offer can still be relayed, and the scheduler then lists it as a spare chunk. The keeper deleted such a copy without the lock, and told the scheduler only after the commit, two syncs later.
In between, the site offered the chunk, admitted requests with no pull, and failed to open it.

## Fix

The keeper deletes a batch and tells the scheduler under one hold of the lock. Deleting touches no disk. A relay that is asked for afterwards is pulled.
A request that was admitted before, and still waits for its turn, is withdrawn, as the promise says of a switch.

## Test

`TestACopyThatIsBeingCollectedIsNotOfferedAndCanBeRelayed` holds the commit up. It got `not-held` before the fix.

## Cost

Up to 2,048 deletions in memory are now under the lock, beside the recount of each that already was.
