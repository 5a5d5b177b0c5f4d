# A salvage ended a working cluster whose bucket was slow

Found by an independent test of the operator's tools, by a model.

## How it showed

Every call to the bucket took 3 s, and a lone node was at work and ready. A salvage of a current copy of its folder passed, and the node exited, since the bucket was now another's. With 2 s a call, the salvage was refused.

## Cause

The salvage puts a question in the bucket, and waited 5 s for the answer. A node needs up to 2 s and four calls for that.

## Fix

The salvage times the two calls of its question, and waits three times as long on top of the 5 s.

## Test

`TestASalvageWaitsLongerForAnAnswerOnASlowBucket` in internal/origin.

## Cost

A salvage takes the time of six more calls to the bucket.

## Nodes whose own way to the bucket is slow

The salvage knows only how long its own calls took. If every node's calls were seconds slower than those, or its writes failed, the cluster was taken for stopped.

| option | why not, or why |
| --- | --- |
| Wait for the slowest ready node | About 45 s more for each salvage, and a node whose writes fail never answers |
| Ask the nodes at the addresses in `member.json` | A lone node has none there, an outside etcd has no such file, and the bucket's owner may be a successor at other addresses |
| **Ask them at the addresses in the bucket's note** | The owner writes that note anyway. Earlier releases read it as before |

The salvage asks each for a lookup. A node that serves answers, or refuses the stranger. One that waits on an empty folder gives 503, and doesn't stand in the way.
The question in the bucket stays, for nodes that this machine can't reach. Both only ever refuse. What neither finds rests on the operator's `--take-bucket`, without which [no salvage passes](salvage-takes-a-stopped-clusters-bucket.md#fix).

`TestASalvageFindsANodeWhoseOwnWayToTheBucketIsSlow` was the known issue. `TestASalvageGoesOnBesideNodesThatWaitOnEmptyFolders` holds the other side.
