# An origin that had lost its bucket counted as up

Found by an independent test of the relays' fixes on real processes, by a model.

## How it showed
`s3-outage-counts-as-origin-up`: while the bucket failed every request, a site admitted relays that only the origin could supply, and withdrew each after 7.6 s.

## Cause
An access point tests the origin by asking for a chunk whose name is no hash, and takes a 400 for "would send chunks". A node gave that whatever the state of its bucket.

## Fix
A node whose last look could not read the bucket answers that test with 503. One whose bucket only takes no writes still passes, since it sends chunks.

## Test
`TestANodePassesTheTestForChunksOnlyWhileItCanReadItsBucket` in `internal/origin`.

## Cost
After the bucket is back, a node fails the test until its next look, 2 s after the last has ended. A bucket that hangs is noticed only when a look times out, after up to 15 s.
