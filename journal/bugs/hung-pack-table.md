# A pack's table that hung stopped the scrub, and one that failed at a start stayed lost

Found by an independent fault test, and by reading.

## How it showed

One sector hung, and no later pack was scrubbed again. The sweep and the survey waited in the same way. A pack that a start could not read was left out until the next start, its chunks got 404, and the log said that no good copy existed.

## Cause

Tables were read outside the guard against hangs, and only once.

## Fix

Every table is read under that guard. A pack of which the start read nothing is tried again every 10 s. Meanwhile a chunk that the catalogue names gets 500, and the log gives the disk's error. A first form gave 500 for every unknown hash, which an existing test caught. A pack that was read in part waits for the next start, since its holds could not safely grow.

## Cost

A goroutine and a timer for each table read.

## Test

`TestATableThatHangsHoldsUpNoOtherPackAndIsReadLater` in internal/keep/blob. `TestAPackThatAStartCannotReadIsNotCalledLost` in internal/keep/origin.
