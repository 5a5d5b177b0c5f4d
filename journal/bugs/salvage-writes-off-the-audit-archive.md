# A salvage wrote off old entries of the audit log

Found by an independent test of the operator's tools, by a model. No release had it: it came with the fix that ends a salvage beside an unreadable pack.

## How it showed

With an outside etcd, two of three folders were lost, and the third could not read one pack for a while. After the salvage, 5,000 entries stayed lost though the pack was readable again.

## Cause

The leader gives up a blob that it can make anew as soon as no node lists it. It took every blob that was not one of its own settings for such a one, and the audit log's parts are on the same shelf.

## Fix

The origin judges its own blobs, and gives one up only when every node has said that it has no copy.

## Test

`TestTheEndOfASalvageLeavesTheAuditLogToTheOrigin` in internal/origin.

## Cost

No blob is swept while such a pack stays unreadable.
