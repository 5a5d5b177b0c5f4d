# A salvage of an old copy took the bucket of a cluster that was only stopped

Found by a model that read the check for a working cluster.

## How it showed

A node's folder was copied, a title was published, and the cluster was stopped. A salvage of the copy passed. That locks the whole cluster out of its bucket, and the salvaged one's next purge deletes the later title. A bucket of an earlier release was taken with no check at all.

## Cause

The check asked the cluster whether it was at work. One that is stopped, has no majority, or is of an earlier release gives no answer, just as one that is lost.

## What failed: judging by the bucket

Silence proves nothing, so `salvage` was made to ask what it would cost. Each rule was followed by a case that it missed.

| rule | what it missed, or cost |
| --- | --- |
| Refuse if the bucket has objects that the metadata doesn't name | A withdrawn title that is published again adds no object. It also listed the bucket and read every manifest |
| Also compare the bucket's count of changes | The count lagged by 2 s |
| Write the count before answering a command, and [an enrolment](enrolment-is-not-noted-in-the-bucket.md) | A full bucket takes no count, and a purge or revocation can't wait for one. On a bucket that takes one write a second to a key, five enrolments a second left no node ready |
| [List the nodes that keep no count](salvage-takes-bucket-in-mid-upgrade.md) | A node that is put back to an earlier release was not listed again |

With a change that the bucket never took, a salvage sees the same folder and the same bucket as if the change had never been made. No rule could close that.

## Fix

Only the operator knows whether the cluster is gone. A salvage into any used bucket needs `--take-bucket`, by the same function as a restore. The four rules are deleted.
A cluster that [shows itself at work](salvage-ends-a-cluster-on-a-slow-bucket.md) is refused with the flag too.

## Test

`TestASalvageOfAnOlderCopyUndoesNoChangeThatTheBucketHasNotSeen` and `TestEnrolmentsDoNotEachWriteTheBucketsNote` in internal/origin were known issues.

## Cost

A salvage of the latest metadata needs the flag as well.

The count still keeps a node from starting on metadata that has gone back, and lags by up to 2 s again. Three nodes have their marks for that, and an outside etcd has the file `witness`.
A lone node with its own etcd has neither, so it [writes the count before it answers](lone-node-starts-on-a-recent-copy.md). A lone node's disk that is put back is outside the fault budget.
