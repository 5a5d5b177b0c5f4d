# A lone node with a bucket started on a copy from its last 2 s

Found by a review of the journal.

## How it showed

A title was published, the node stopped at once, and its folder was put back. It served without the title.

## Cause

Only the bucket's count of changes can show that, and it lagged by 2 s.

## Fix

A lone node with its own etcd writes the count before it answers a command. [An earlier form](salvage-takes-a-stopped-clusters-bucket.md) failed commands and overran the note's key. This one shares a write among commands, gives up after 2 s, and leaves enrolments out.

An independent test found that the node kept its highest count through a salvage, and wrote it under the new cluster's name, which ended every node. The count is now kept by cluster: `TestTheCountInTheBucketBeginsAnewWithEachCluster`.

A purge or a revocation must not wait for a bucket that is full or away. So a change that the bucket never took is left to the devices: one that has heard it
in [the list of what is withheld](../withheld-list.md) goes on enforcing it, and shows it to the node, which stops. That is `TestALoneNodeStopsOnceASiteShowsItTheChangeThatItsBucketRefused`.
What is still open is a change that no device has heard, or that withholds nothing, such as a first publish. Then nothing outside the folder knows of it.

## Cost

One write to the bucket for each command, on a lone node only.

## Test

`TestALoneNodeNoticesThatItsFolderLacksItsLastChange`, and `TestKnownIssueALoneNodeForgetsAChangeThatItsBucketRefused`, in internal/keep/origin.
