# An access point whose writes hung admitted every relay

Found by an independent test of the fleet on real processes, by a model.

## How it showed

`hung-site-admits-every-relay`: with its file system frozen, an access point admitted each relay and withdrew it at the deadline, with no byte sent. `/readyz` stayed 200 for the 160 s that were watched, and the log was silent.
Once, under load, such a site also withdrew all its offers, though its disk could be read.

## Cause

A disk counted as unable to take chunks only when a commit had failed, and one that hangs never does. Only reads were watched for hangs.

Reads and writes shared four turns at the disk, so four writes that hung stopped all reading. That would explain the withdrawn offers, which were not staged again.

## Fix

Every write and sync of the store is timed, in one wrapper around its folder. While one has lasted 15 s the site does as on a read-only disk: it serves its copies, refuses relays at once, and names the cause.
Reads and writes have four turns each.

## Test

`TestADiskWhoseWritesHangServesRefusesRelaysAndRecovers` in internal/ap, and `TestAReadDoesNotWaitForWritesThatHang` in internal/disk.

## Cost

A lock and a clock reading for each write, and up to four more threads. Relays that are admitted in the first 15 s of a hang still end only by their deadlines.
