# An access point passed its 64 MB in a crowd

Found by the access point's benchmark, and then by an independent test on real processes, by a model.

## How it showed
`site-passes-64-mb`: with 131,000 chunks, 300 clients and a release every 2 s, the peak was 72 MB.

## Cause
A heap profile showed two things. Each snapshot of the index was built whole in memory, 8 MB at once. And each send that had begun kept a buffer of 64 kB while it waited for its next turn, 4 MB in all.

## Fix
Frames of the index are encoded as they are written. That alone gave 68 MB. A send gives its buffer back while it waits, which gave 60.

## Set aside
A soft limit for the collector saved 2 MB more, but a site with a larger disk would spend half of its time collecting.

## Still open
`BenchmarkLadders`, whose links follow each other at once, reaches 72 MB with the fullest share, where it reached 87, and 69 with 80,000 titles in ladders. Its failed joins are tablets that heard nothing for 0.85 s.
With the fullest share, the daemon's lock was held for 0.3 to 0.5 s about every 2 s, and the profile has that time in `holder.review`. The machine was overloaded too, so the two causes were not told apart.
[The review has since left the lock](join-waits-for-a-review.md). The peak depends on when the collector runs, so only the benchmark shows that.

## Test
`TestASnapshotIsNeverWholeInMemory` and `TestAReaderThatRestsHoldsNoBufferAndGoesOn` in `internal/store`.

## Cost
A large frame takes one write for each 64 kB. A send that gets its turn back reads one piece again. The index has the same format.
