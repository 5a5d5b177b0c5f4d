# A purge deleted a live chunk's last good copy

Found by an independent fault test.

## How it showed

Two versions in a bucket shared 19 chunks, each in its own pack. One bit flipped in the live pack. Three scrubs reported nothing, and a purge of the replaced version lost the chunk for good.

## Cause

The scrub read by hash, and a read answers from any version's pack. The sweep let a pack go because no manifest named it, and read nothing. A disk's sweep did the same with an object that a crash had left twice.

## Fix

The scrub opens each listed copy. A read that passes over a damaged copy tells the healer, which puts a good one loose. Before a pack goes, the sweep reads the copy by which each version holds a shared chunk, and rescues the chunk if that is not whole. A disk's sweep reads the held twin. [The rule for deleting](../origin-deleting.md) has the options.

## Cost

A sweep that deletes packs reads the first bytes of each loose object that it deletes, goes through the catalogue twice, and reads the shared chunks once. If a full bucket refuses a rescue, that sweep deletes nothing, and the status says so. On a disk, `BenchmarkSweep` in memory went from 20 and 23 ms to 86 and 73 ms for 8,192 copies.

## Test

`TestAPurgeRescuesWhatOnlyItsPackHasWhole` and `TestAnotherTitlesPackHidesNoDamageFromTheScrub` in internal/keep/origin. `TestASweepReadsTheCopyThatStays` in internal/keep/blob.
