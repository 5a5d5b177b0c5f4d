# Two of three nodes served an outside etcd that had been put back with one of their folders

Found by a review of the known issues.

## How it showed

A film was withdrawn while the third node was down. etcd and the second node's folder were put back, and the second and third started. They served the film until the first was started. If the copy was from the first's last second of running, it then joined them.

## Cause

Any majority of folders could clear etcd. A write is noted by a majority too, and the two may share only the folder that went back.

## Fix

A node's mark counts only if its process has been caught up since it started, or has `--trust-disk`. So a start takes a peer that is still serving, or every node. A restart of etcd takes a majority that has stayed running. The flag is spent by the same code as with the embedded etcd.

A pair on disk would also let two start after a cut to both. It was not built. The third could then not take a failed partner's place, which it can today, and the embedded etcd keeps its pairs only in memory too.

## Test

`TestAnEtcdThatWentBackWithANodesFolderIsNotServedWhileANodeIsAway` and `TestTwoOfThreeOnAnOutsideEtcdOutlastRestartsOneAtATime` in internal/keep/origin.

## Cost

With one node away, a cut to the other two is an outage until an operator acts. So is a restart of etcd while one of them restarts. The first start after a salvage takes every node too.
