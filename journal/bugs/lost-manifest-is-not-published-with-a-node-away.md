# A title with a lost manifest could not be published while a node was away

Found by an independent fault test of the origin.

## How it showed

All three nodes had confirmed the loss, and one was then stopped. The status said to publish the title again, but each `publish` exited 1.

## Cause

A publish reads the manifest before it. That read gave 503 without every node's word, and made no use of the earlier verdict.

## Fix

The keeper now confirms lost manifests as it does lost blobs. For one that has that verdict, a publish needs only a majority's word that it is still lost, since a mend reaches a majority.

## Cost

None until a manifest is lost. If one node's disk alone has brought it back, a publish may go on without it until a second node has healed.

## Test

`TestATitleWhoseManifestIsLostIsPublishedWhileANodeIsAway`, which failed before, since no node kept such a verdict.
