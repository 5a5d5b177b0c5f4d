# A disk that hung in mid-send kept the tablet waiting

Found by a reading of the access point, by a model.

## How it showed
On a model disk, a send whose disk hung after its first piece had not ended 25 s past its deadline. The site still answered the tablet's probes, so it did not seem silent.
A disk that failed one read and then hung stayed on offer.

## Cause
Only a chunk's verification ran beside its request. The pieces were read by the request itself, which therefore could not be withdrawn.
And the loop that looks for hung reads also tried failed ones again, so it hung with them.

## Fix
A request makes no read of a chunk itself, for a tablet or a peer: each runs beside it, is timed, and is left behind when the request ends. The retries and the probe are timed too.
The loop that watches those times touches no disk, and withdraws all sends when it gives the disk up.

## Test
`TestASendWhoseDiskHangsIsWithdrawnByItsDeadline`, `TestADiskThatHangsInMidSendCountsAsGone` and `TestADiskThatFailsAReadAndThenHangsCountsAsGone` in `internal/ap`.

## Set aside
The same for manifests and atlases. A tablet asks the origin for a manifest too after a short head start, and nobody waits for an atlas.

## Cost
One goroutine for each 64 kB that is sent.
