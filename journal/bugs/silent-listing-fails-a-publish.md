# A listing that went silent failed a publish

Found by an independent fault test.

## How it showed

One listing stopped in mid-body, and a publish failed after 20 s. This may also be why [a check](../seventh-check.md#seen-and-left) saw reads of 6 s and publishes of 30 s, whose record is gone. Both can be brought about on real processes:

| fault | c202f09c | since |
| --- | --- | --- |
| one listing is silent for 30 s | a read that misses takes 30 s, and a publish fails after 20 | both take 2 s |
| the bucket answers nothing for 30 s | a read takes 30 s, and a publish fails after 20, and succeeds when repeated | the same |
| none of the bucket's: SeaweedFS, 150 s of load with nodes killed and paused | the slowest of 6,087 reads at a sound node took 0.1 s | of 6,096, 1.4 s |

In those two runs, on a crowded machine, no publish away from a fault took over 5.1 s.

## Cause

Only an object's body was watched and asked for again.

## Fix

The transport watches both kinds of body, and a listing goes on from its last key. A DELETE that is answered with 404 now counts as done, where it failed the sweep and retired the key.

## Cost

A listing that pauses for 2 s in mid-body is asked for again.

## Test

`TestAListingThatStopsInMidBodyIsAskedForAgain` and `TestADeleteOfWhatHasGoneSucceeds` in internal/keep/blob/s3.
