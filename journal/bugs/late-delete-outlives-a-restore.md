# A late delete outlived a restore, and a damaged record stopped uploads

Known from reading, by a model. Both come of not knowing which keys a delete may yet hit.

## How it showed

- After `restore --take-bucket`, or a salvage of older metadata, a delete that the bucket had sat on took a chunk that had been restored or published again. A sweep of the old cluster that thawed after the restore did the same.
- One damaged record under `-retired/` failed every upload, until the operator deleted it. That gave its keys back to the deletes.

## Cause

Keys were retired one by one, from the sweepers' records. A backup has none of those, and older metadata lacks the latest.

## Fix

A record may now retire every key at once, by a floor under all generations. An object is still read from below the floor, but counts only once it has been moved up. So one that is whole in the bucket and damaged in the backup is kept. Each new era on a used bucket raises the floor, which replaces the handing over of steps. So does a node that finds a record damaged: the number of records bounds the generations that it can't read. A sweep checks the bucket's owner again after it has named its copies.

To note each step in the bucket first would have moved fewer objects. But a full bucket takes no note, and earlier releases wrote none.

## Test

`TestNoDeleteOfAnEarlierEraHitsWhatWasRestoredOrPublishedAgain` and `TestASweepThatThawsAfterARestoreNamesNoCopyOfTheNewEra` in internal/origin. `TestWhatCountsAfterAllKeysWereRetiredIsBeyondEveryEarlierDelete` and `TestADamagedRecordStopsNothingAndRevivesNoKey` in internal/blob/s3.

## Cost

Every object is read and written once more: by `restore`, or otherwise by the nodes, which serve meanwhile and are not healed until then. In such a bucket, each object that is absent or deleted costs a listing. An earlier release can't read it.
