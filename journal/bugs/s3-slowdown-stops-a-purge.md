# One failed delete in a hundred stalled a purge

Found by an independent test of the stores, by a model. Amazon documents 503 SlowDown as an ordinary answer.

## How it showed

A bucket answered every 100th DELETE with 503. Of a title's 7,200 chunks, most were left after 90 s.

## Cause

The first failed delete ended its step, and the step ended the sweep. Each new attempt listed the whole bucket, and the wait before it doubled however much the last had freed.
One key under an object lock did the same.

## Fix

| the bucket's answer | what follows |
| --- | --- |
| 401, 403, 405 | The key is left, and the rest go on. The sweep fails at its end, and the status says so |
| 429 | The delete is repeated after 50 ms, doubling to 1 s. With 32 at once, the bucket sets the pace |
| any other failure | The same, and the key is retired before the fence is lifted, since the first delete may yet be carried out |
| no delete succeeds for 3 s | The sweep ends, so that publishes of the step's objects can go on |

Only attempts that free nothing lengthen the wait.

## Tried and left

The library's own repeats hide from us that a first attempt got no clear answer, and [that loses data](s3-frozen-node-deletes-republished-chunks.md).

A 503 with the code SlowDown could count as a refusal, and so spare the key. We found no promise that such a request is never carried out, and a wrong guess deletes a published chunk.
So each throttled key costs an entry in a record for good, and each step that met one costs a record. Over years of nightly purges on a throttling bucket, those would need compacting.
No entry can be dropped while its delete may land. Two ways were built, and neither was kept:

| way | result |
| --- | --- |
| A 503 settles its delete | No record is left, and the store's other tests pass. But it rests on the guess above |
| Merge the records, and leave as many as the highest generation | 50 became 2, and an object was lost. Another process raised the floor by the count from before the merge. When that record was damaged, its replacement was lower, and the object's key was not found. Without the merge it was read |

By reading, a listing that passes a merge can also miss both forms, and c202f09c would not notice. So merging needs a new format, which that release refuses.

## Test

`TestOneSweepDeletesAllThatABucketLetsIt` in internal/origin. Before, with one call in ten failing, the first attempt left 1,959 of 2,200 objects.
