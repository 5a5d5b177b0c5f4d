# Sound nodes called each other damaged after a compaction

Suspected by an independent test of the origin, and reproduced in a test, both by models.

## How it showed

etcd was compacted at its latest revision, as it is after ten minutes with no write. Every comparison then failed, and a node that restarted could not rejoin.

## Cause

Asked for the hash at a compaction's revision, etcd gives the one that it took before compacting. The asking node had taken its own afresh.

## Fix

The latest revision is always hashed afresh.

## Test

`TestACompactionWithNoLaterWriteIsNoDamage` in internal/origin.

## Cost

None.

## Two compactions in a row

A comparison was made twice, since a compaction may fall between the nodes' answers. With one in each, both peers agreed on another digest, and a sound node threw its metadata away.
Ten minutes apart, that was out of reach. `--keep-receipts` can bring them to 15 s apart. More attempts would only have made it rarer.
Now a comparison during which the node's own history was compacted confirms nothing and accuses nobody. `TestACompactionDuringEachComparisonIsNoDamage` failed without that.
