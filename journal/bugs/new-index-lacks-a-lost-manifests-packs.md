# A new index lacked the packs of a lost manifest

Found by an independent fault test of the origin.

## How it showed

A bucket lost the manifest of a packed film that was being watched. A node whose folder or `bucket-index/` was then replaced was ready, and gave 404 for each of the film's chunks. The other nodes served them.

## Cause

The index was made from the manifests' outlines, and passed over one that was lost.

## Fix

For such a version the index takes the catalogue's list of tracks, and enters each that this node has saved, or that another node gives it. It does so before it calls any chunk absent.

## Cost

None until a manifest is lost. A search for a chunk that is in no known pack then also looks up that version's tracks, and once waits up to 3 s for the other nodes. If all that have a track are away then, its chunks count as absent here until the keeper has copied it.

## Test

`TestANewIndexFindsThePacksOfALostManifest`, which failed before.
