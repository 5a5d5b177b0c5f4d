# A chunk that was mended in the bucket stayed missing on the other nodes

Found by an independent test of S3 and an outside etcd, by a model.

## How it showed

`s3-mended-chunk-stays-missing`: a minute after the title was published again, two nodes of three still counted the chunk as missing.

## Cause

Each node remembered the damage, and only the one that took the upload forgot it.

## Fix

A node reads a damaged object again before it calls it absent.

## Test

`TestAnObjectThatAnotherNodeHasMendedCountsAgain` in internal/blob/s3.

## Cost

Each node reads a damaged object every few seconds until it is mended.
