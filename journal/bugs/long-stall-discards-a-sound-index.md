# A stall of two minutes discarded a sound index

Found by an independent test of the fixes for disks, by a model.

## How it showed

Reads of the index stalled for 125 s, and then worked. The node kept its index in memory until a restart.

## Cause

Closing had just been given a limit of a minute. It left the folder locked, which the next opening took for damage.

## Fix

That limit is undone. Searches still give up, so reads go to peers meanwhile.

## Cost

An orderly stop waits for a hung index, as it did at c202f09c. A stall of over a minute still costs a new survey.

## Test

No Go test: the wait is on a mutex, where virtual time stands still, so one would take minutes. The finder's script shows it.
