# Hung writes of manifests and tracks kept tablets waiting

Found by an independent test of the fleet on real processes, by a model.

## How it showed

With an access point's file system frozen:

- `hung-writes-in-blobs-go-unnoticed`: each relay of a title that was new to it was admitted and waited out its deadline, and `/readyz` stayed 200.
- `hung-writes-give-no-manifest`: a tablet with no cellular could open no title there, though the site held it whole.

## Cause

[The first fix](hung-site-admits-every-relay.md) timed only the store of chunks. A track is written to the store of blobs first, and that went to memory only once a write had failed.

## Fix

Both stores' writes are timed. A blob that a viewer waits for goes to memory if the disk hasn't taken it in 1 s, and at once while an earlier write is that late.

## Test

`TestABlobIsKeptThoughWritesHang` and `TestAWriteOfABlobThatHangsIsNoticed` in internal/ap.

## Cost

A goroutine for each such blob. A manifest of over 4 MB still waits for the disk.
