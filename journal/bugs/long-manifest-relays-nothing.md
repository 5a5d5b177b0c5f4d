# A long manifest, or two frozen tablets, stopped relays in an outage

Found by an independent test of the access points on real processes, by a model.

## How it showed
`long-manifest-relays-nothing`: nothing of a title of 40,000 chunks was relayed.
`stalled-manifests-block-relays`: two tablets that froze while sending theirs made a third wait 39 s.

## Cause
Memory was bounded by two places of 1 MB each, and a place was taken before the first byte had come.

## Fix
A manifest holds only the bytes that have come, and all together 8 MiB. Beyond that a frozen one makes way, or else the largest. The two places are for decoding alone. Lending reads from the disk and holds none, and borrowing outlives its staging. A track is decoded from its manifest once, and then kept with the blobs.

## Test
`TestAManifestOfTensOfThousandsOfChunksIsTakenAndLent`, `TestTabletsThatFreezeInMidManifestKeepNobodyOut` and `TestArrivalsMakeWayForEachOtherWithinOneManifestsMemory` in `internal/ap`.

## Cost
`POST /v1/manifest` takes 8 MiB. Decoding takes a few times the size for a moment. A title of over about 200,000 chunks, which needs byte ranges, is still too long.
