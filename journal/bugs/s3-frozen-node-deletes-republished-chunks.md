# A sweep that had lost its fence went on destroying

Found by an independent test of S3 and an outside etcd, by a model.

## How it showed

`s3-frozen-node-deletes-republished-chunks`: a node thawed in mid-purge, and deleted 536 of the 600 chunks of a title that had been published again. `s3-cut-off-node-retires-live-chunks`: a node that was cut off from etcd retired the keys of all six chunks of one. `dead-sweeper-holds-publish`: a node that died in mid-purge held a title up until it was started again.

## Cause

Deletes and retirements chose their keys when they ran, and a node believed its mirror that the fence was its own. Each write of the fence compared whatever the record had become. Since none of that was safe, no other node could lift a fence.

## Fix

A step wins the record by a write, names each copy with its generation, and then confirms that the record is still its own. Deletes and retirements take only those names. Whoever takes the record over retires them before lifting it, so a late call hits only dead keys. A sweep never writes over another's record. So a node may now relieve one that has failed. By reading, a deposed leader could likewise drop a blob that its successor had stored again: that write now compares its claim.

## Test

`TestAThawedProcessDestroysAndRetiresOnlyTheCopiesThatItNamed` in internal/blob/s3. `TestASweepThatWasRelievedCanNeverActAgain`, `TestABlobIsDroppedOnlyWhileItsConditionHolds` and `TestANodeThatIsCutOffInMidPurgeHoldsUpNobodyAndHarmsNothing` in internal/origin.

## Cost

Two reads of etcd and two of the bucket more for each step of 2,048 objects. The record has a new field. A node of an earlier release is as unsafe as it was, and nobody relieves it.
