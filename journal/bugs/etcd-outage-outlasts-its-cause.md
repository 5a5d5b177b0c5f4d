# An outage of an outside etcd outlasted its cause

Found by an independent test of S3 and an outside etcd, by a model.

## How it showed

`etcd-outage-outlasts-its-cause`: after 85 s without etcd, nodes took 20 to 45 s more to serve.

## Cause

gRPC waits up to two minutes between attempts to connect.

## Fix

It waits at most about a second.

## Test

`TestAClientKeepsTryingAnEtcdThatIsDown` in internal/origin/outside.

## Cost

An attempt a second for each member that is down.
