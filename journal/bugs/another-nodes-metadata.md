# A node ran under another node's ID

Suspected by an independent test of the origin, and reproduced in a test, both by models.

## How it showed

Node 2's `etcd/` was copied into node 1's folder. Node 1 started as a second node 2, and the cluster did not come back.

## Cause

The check before a start compared the log's cluster, and not its node.

## Fix

If the database lists the log's ID under another node's address, the files count as damaged, and the node rejoins.

## Test

`TestANodeDoesNotRunOnAnothersMetadata` in internal/origin.

## Cost

None.
