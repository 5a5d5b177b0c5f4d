# Nothing noticed that a node lacked the bucket

Found by an independent test of S3 and an outside etcd, by a model.

## How it showed

`s3-outage-shows-nowhere`: the bucket refused everything, and all nodes were ready, healed and green. `s3-leader-without-bucket-stops-fleet`: the leader alone lacked it, kept its claim, and planned nothing.

## Cause

Readiness asked only etcd, and only a failed write to etcd ended a term.

## Fix

The regular check of the bucket's notes is a part of readiness and of the status. A node that fails it neither leads nor stands while another is ready.

## Test

`TestANodeSaysThatItLacksTheBucket` in internal/origin, and `TestALeaderThatLacksTheBucketLetsAnotherLead` in internal/fleet.

## Cost

One failed check makes a node unready for 2 s, and may cost a change of leader.
