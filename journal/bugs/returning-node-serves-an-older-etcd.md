# A node that had been away served an old snapshot of etcd

Found by an independent fault test, by a model.

## How it showed

Node 3 was down while a film was withdrawn. etcd was then put back from a snapshot, and node 3 started first. The film played, a later title gave 404, and a revoked operator got in.

## Cause

A node held etcd only against its own mark, which speaks only for the time that it was up.

## Fix

By [the majority's rules](../outside-etcd-majority.md), a majority notes each write, and a majority's marks verify etcd.

## Test

`TestANodeThatWasAwayServesNoOlderEtcd`. `TestANodeServesNoOldCopyOfEtcdOnTheWordOfPeersWithTheRealOne` and `TestALastChangeIsMissedThoughEtcdsRevisionHasRisen` have two more forms.

## Cost

See [the majority's rules](../outside-etcd-majority.md).
