# A node that was stopped in mid-scrub first read all that was left

Found by an independent test of the origin on two cores, by a model.

## Cause

A disk's read runs in a goroutine, so that its caller can leave one that hangs. That was started before the caller's context was looked at.
The scrubber took the cancelled read for one object's failure and went on, so it began a read of every remaining object, all at once.

## Fix

The disk begins no read for a context that has ended, which covers every loop over objects. The scrubber also ends with its context.

## Test

`TestNoReadBeginsForACallerThatHasGone` in internal/blob.
