# The share of a node that stayed down was never packed

Known from [the design](../origin-bucket-packs.md).

## How it showed

With one node of three down, a third of new titles stayed loose in the bucket, so starts and purges cost a request for each of their chunks.

## Cause

A version's hash alone chose its packer.

## Fix

Each node asks after the others once a minute. They divide the share of one that has been out of work twice in a row. They need not agree: a pack's bytes follow from its name, and each sweeper reads it and deletes behind a fence of its own, as for versions that share a track.

## Cost

One question to each node a minute. When a node returns, a pack may be written twice.

## Test

`TestPackingGoesOnWhileANodeIsDown` in internal/keep/origin asked for one more pack. It now asks for all of them, with no loose chunk, and failed before.
