# A killed node's late write could refuse a salvage

Found by an independent tester, a model, in 3 of 14 salvages on SeaweedFS just after a kill.

## How it showed

The salvage said that the cluster was still at work. It did not happen in my own 16 trials on SeaweedFS, so the cause below is shown only by the test.

## Cause

The salvage puts a question in the bucket's note, and took any other text there for an answer. A write that a node sent before its kill may land after the question.

## Fix

After an answer it asks again, and only a second answer counts. An answer that repeats a nonce would be surer, but a node of the previous release would give none, and be taken for stopped.

## Cost

A refusal by the bucket's word takes 5 s longer.

## Test

`TestAKilledNodesLateWriteRefusesNoSalvage` in internal/keep/origin.
