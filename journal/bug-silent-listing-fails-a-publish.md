# A listing that went silent failed a publish

Found by an independent fault test.

## How it showed

One listing stopped in mid-body, and a publish failed after 20 s. This may also be why [a check](seventh-check.md#seen-and-left) saw reads of 6 s and publishes of 30 s, but that was not shown.

## Cause

Only an object's body was watched and asked for again.

## Fix

The transport watches both kinds of body, and a listing goes on from its last key. A DELETE that is answered with 404 now counts as done, where it failed the sweep and retired the key.

## Cost

A listing that pauses for 2 s in mid-body is asked for again.

## Test

`TestAListingThatStopsInMidBodyIsAskedForAgain` and `TestADeleteOfWhatHasGoneSucceeds` in internal/keep/blob/s3.
