# A purge that came in the middle of the healer's turn freed nothing

An independent tester, a model, once saw purged chunks left on nodes that had just returned. The seeded test of last copies then failed once under load.

## How it showed

A purge just after a start exited 0, and the title's chunks stayed on the disk, with nothing in the log.

## Cause

A turn first takes a hold on each version, and then looks for a purge. One that came in between found its version still held, so there was no garbage, and the sweep was recorded as done. After a start the first step can take minutes.

## Fix

A sweep first releases the versions that have left the catalogue. A bucket's sweep has no holds, and reads the catalogue after its listing.

## Cost

None.

## Test

`TestAPurgeInTheMiddleOfAKeepersTurnFreesItsRoom` in internal/keep/origin.
