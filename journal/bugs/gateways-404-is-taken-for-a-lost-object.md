# A gateway's own 404 was taken for a lost object

Found by an independent fault test.

## How it showed

A proxy before the bucket answered a third of requests with its own page, "404 page not found". Of 40 live chunks 9 got 404, and a publish exited 0 without the title's age and series, since it took the manifest for lost.

## Cause

The S3 client makes up `NoSuchKey` for any 404 that has no S3 error in its body.

## Fix

A 404 to the read of an object counts only if its body is an S3 error. Any other is a failure of the gateway, and is tried again.

A 404 to HEAD has no body, and some buckets give none to DELETE, so those two are taken at their word. By reading, the first costs a needless heal or upload, and the second leaves an object for the next sweep.

## Cost

A bucket that gives a bare 404 for a missing object would now fail those reads. S3 gives a body, and so did MinIO and SeaweedFS.

## Test

`TestAGatewaysOwn404IsNoLoss`, which failed before.
