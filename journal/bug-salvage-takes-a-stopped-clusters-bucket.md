# A salvage of an old copy took the bucket of a cluster that was only stopped

Found by a model that read the check for a working cluster.

## How it showed

A node's folder was copied, a title was published, and the cluster was stopped. A salvage of the copy passed. That locks the whole cluster out of its bucket, and the salvaged one's next purge deletes the later title. A bucket of an earlier release was taken with no check at all.

## Cause

The check asked the cluster whether it was at work. One that is stopped, has no majority, or is of an earlier release gives no answer, just as one that is lost.

## Fix

Silence proves nothing, so `salvage` also asks what it would cost. It refuses a bucket that has an object among the titles which its metadata doesn't name, and one of an earlier release, unless it has `--take-bucket`. A cluster that answers is now refused with that flag too.

At first only the objects were compared. An independent test, by a model, then had a withdrawn title published again, which adds no object, and the salvage undid that. So the bucket's count of the catalogue's changes is compared too. That count lagged by up to 2 s, so a node now writes it before it answers an operator's command.

## Test

`TestASalvageOfAnOlderCopyLeavesAStoppedClusterItsLaterTitles`, `TestASalvageOfAnOlderCopyUndoesNoChangeThatAddedNoObject`, `TestASalvageTakesAnEarlierReleasesBucketOnlyIfToldTo` and `TestASalvageOfACopyLeavesAWorkingClusterItsBucket` in internal/origin.

## Cost

A salvage lists the bucket's titles and reads their manifests. What an unfinished publish or purge has left needs the flag as well, as does any salvage of older metadata. Three tests of such salvages were given the flag.

With a bucket, each command waits for two small reads and a write, and for 2 s at most.

## What is left

A command is answered even if the bucket doesn't take the count, since a full bucket is freed by a purge, and a revocation can't wait for one. Two nodes' writes may also cross, and leave the lower count for up to 2 s.
If the cluster stops in that state, and the change added no object, a salvage of a copy from just before it undoes it unasked. `TestKnownIssueASalvageMissesAChangeThatTheBucketHadNotSeen` shows that, as did `salvage-undoes-changes-made-at-bucket-quota` on real processes.
The salvage then sees the same folder and the same bucket as if the change had never been made, so only refusing such commands could close it.
