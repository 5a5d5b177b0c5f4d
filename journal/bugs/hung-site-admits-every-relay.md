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

A lock and a clock reading for each write, and up to four more threads.

## The first 15 seconds, and writes of 10

Relays that were admitted before a hang was noticed still ended only at their deadlines. With writes of 10 s no hang was ever noticed, and 11 of 20 were admitted and then withdrawn.
`TestRelaysReachTheirTabletsFromTheMomentThatWritesHang` showed the first: each relay was withdrawn after its 20 s.

| option | verdict |
| --- | --- |
| Call a write of 1 s a hang | The spare room would be 0, so one hiccup of a card would evict the whole cache, and refuse relays that need no disk |
| Pull everything into memory, and write it behind | Not built. 6 MiB is two chunks, so a third pull would still meet the disk. Popular tracks would also push the lone viewers' chunks onto it, on every sound site |
| **Time each pull's writes, and after 1 s in all start it again in memory** | Kept. A sound site does as before. The time adds up, so 48 writes of a quarter of a second count too |

The scheduler then gives no pull to the disk until a minute after the write has ended. A pull that finds memory full waits for a send to end, as it does on a site with little spare room, and admission already allows for that.
The stuck write still holds its part of the quota, so that comes off the spare room. Otherwise the second try would find a full cache and no room.

It costs the first relay 1 s, and what had come of it. After 15 s of one write the site still refuses all relays, at once: it can't save a placement either, and is better avoided.
