# A leader that reached only etcd was never replaced

Found by an independent fault test, by a model.

## How it showed

The leader lost its peers and all devices, but not its outside etcd. There was no repair and no status for as long as that lasted.

## Cause

The election took a pulse in etcd for proof of a majority.

## Fix

By [the majority's rules](../outside-etcd-majority.md), the first pulse that no majority notes is the last.

## Test

`TestALeaderThatLosesItsPeersIsReplacedAndSendsItsSitesAway`, on both kinds of etcd.

## Cost

See [the majority's rules](../outside-etcd-majority.md).
