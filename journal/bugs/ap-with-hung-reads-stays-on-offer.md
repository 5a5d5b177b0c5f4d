# A disk that hung stayed on offer

Found by an independent test of the fleet on real processes, by a model.

## How it showed
`ap-with-hung-reads-stays-on-offer`: a request got no answer at all. 80 s later the site was ready, offered everything and was counted in full.

## Cause
A request waited for its chunk to be verified however long that took, and a disk was doubted only when a read failed.

## Fix
A chunk is verified beside its request, which can be withdrawn meanwhile. A verification that has taken 15 s, the scrub's included, means that the disk has gone.

## Test
`TestADiskThatHangsIsNotWaitedForOrOffered` in `internal/ap`.

## Cost
One goroutine for each chunk that is opened. A disk that hangs in the middle of a send [was dealt with later](disk-hangs-in-mid-send.md).
