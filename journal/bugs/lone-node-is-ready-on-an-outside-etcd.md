# One node of three was ready by itself

Found by an independent fault test, by a model.

## How it showed

With an outside etcd and two nodes dead, the third's `/readyz` gave 200 while every publish failed.

## Cause

Readiness asked only etcd and the bucket.

## Fix

By [the majority's rules](../outside-etcd-majority.md), etcd gives that node no answer.

## Test

`TestANodeWithNoMajorityAcknowledgesNothingAndIsNotReady`, on both kinds of etcd.

## Cost

See [the majority's rules](../outside-etcd-majority.md).
