# A lone node with a bucket started on a copy from its last 2 s

Found by a review of the journal.

## How it showed

A title was published, the node stopped at once, and its folder was put back. It served without the title.

## Cause

Only the bucket's count of changes can show that, and it lagged by 2 s.

## Fix

A lone node with its own etcd writes the count before it answers a command. [An earlier form](salvage-takes-a-stopped-clusters-bucket.md) failed commands and overran the note's key. This one shares a write among commands.

An independent test found that the node kept its highest count through a salvage, and wrote it under the new cluster's name, which ended every node. The count is now kept by cluster: `TestTheCountInTheBucketBeginsAnewWithEachCluster`.

A purge or a revocation must not wait for a bucket that is full or away. At first such a command was acknowledged all the same, and left to the devices that had heard it.
It now takes effect, and is answered with 507: "in force, and not yet safe". A command for several titles goes on to the rest, since a purge may be what makes room.
An enrolment waits for the note too. Those share at most one write a second, which is all that some buckets take to one key.

## Cost

On a lone node only: one write to the bucket for each command, and up to a second for an enrolment. While the bucket fails, commands exit 1, a new token is not shown, and nobody can enrol.

## Test

`TestALoneNodeNoticesThatItsFolderLacksItsLastChange`, `TestALoneNodeAcknowledgesNothingThatItsBucketRefuses` and `TestEnrolmentsDoNotEachWriteTheBucketsNote` in internal/keep/origin.
The last enrolled one after another, and counted on answers that came before the note. Its enrolments now overlap.
