# A first start on an outside etcd advised a salvage

It was among the [open bugs](../open-bugs.md).

## How it showed

A new cluster's second or third node could log an error that its folder was empty, and to salvage.

## Cause

The first node recorded that the era had served a moment before it was ready, and the others logged at once.

## Fix

By [the majority's rules](../outside-etcd-majority.md), a majority has joined before that record is written. A node logs a wait only once it has lasted 5 s.

## Test

`TestAFirstStartOnAnOutsideEtcdAdvisesNoSalvage`.

## Cost

None.
