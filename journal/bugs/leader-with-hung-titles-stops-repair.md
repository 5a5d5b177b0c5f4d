# One hung read stopped all planning and repair

Found by an independent test of the fleet under faults, by a model.

## How it showed

`leader-with-hung-titles-stops-repair`: the volume with the leader's `titles/` stopped answering. 90 s later the status still said `planning`, and lost copies were not replaced.

## Cause

The plan read a manifest. The store on disk ignored the read's time limit, and the peers were asked only once it had returned.

## Fix

A caller can leave any read of the store. One in which no byte comes for 10 s is damage, and while 16 hang the store refuses more at once, so they can't use up the threads.
A read of a manifest or placement asks the peers too after a second. A node whose disk hangs is not HEALED.

## Test

`TestAReadGoesRoundAStoreThatHangs` in internal/origin/replica, and `TestAHungReadIsDamageAndASlowOneIsNot` in internal/blob.

## Cost

A goroutine and a timer for each chunk that is read.
