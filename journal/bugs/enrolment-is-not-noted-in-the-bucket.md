# A salvage undid an enrolment unasked

Found by an independent test of the operator's tools, by a model.

## How it showed

An operator of a cluster with a bucket was enrolled again, which ends the earlier credential, and the node was killed at once. A salvage of a copy from just before needed no `--take-bucket`. The ended credential then got 200, and the new one 403.

## Cause

A node [notes a command's change in the bucket](salvage-takes-a-stopped-clusters-bucket.md) before it answers. An enrolment is no command, so it was noted only at the next look, up to 2 s later.

## Fix

An enrolment is noted in the same way. Renewals and lists of revocations that devices hand back still wait for the next look: a renewal ends no credential, and the device keeps its list.

## Test

`TestASalvageOfAnOlderCopyUndoesNoEnrolment` in internal/origin.

## Cost

With a bucket, each enrolment waits for two small reads and a write, and for 2 s at most. It is answered even if the bucket doesn't take the note, [as a command is](salvage-takes-a-stopped-clusters-bucket.md).

## Taken out again

With one write a second allowed to each key, five enrolments a second left as few as none of three nodes ready. Before this fix two always were.
A salvage now [takes the operator's word](salvage-takes-a-stopped-clusters-bucket.md#fix), so nothing is noted before an answer, and the test above expects `--take-bucket` to be named.
