# An origin node with a hung disk served revoked callers

Found by an independent test of the origin, by a model.

## How it showed

One node of three had its file system frozen, and a tablet was then revoked. That node gave it chunks for as long as it was watched.

## Cause

A node heard of revocations only through its own etcd, which applies nothing that it can't write. It goes on serving chunks without a majority, so that views go on.
The same held whenever Raft's messages did not reach a node that others did.

## Fix

Twice a second each node asks each other one for the changes of the list that it lacks, and keeps them in memory. They can only refuse a caller, and count only until the node's own mirror has passed them.
The node need not notice that it is behind. On real processes the revoked tablet got 503 from the second try on, a second later, and a sound one got its chunks in 10 ms, also with both peers paused.

To ask the peers about each caller, as [a full node does](full-node-serves-by-an-older-list.md), would have made each chunk wait for silent peers just when a majority is lost.

A node that reaches no other still goes by its own list. It can't tell that from a lost majority, when it must serve.
The access points that were connected to the hung node heard of the revocation when they had moved to another, after 8 to 12 s. That is unchanged.

## Test

`TestANodeWhoseMirrorStandsStillRefusesWhomItsPeersRevoke` in internal/origin.

## Cost

Two small requests a second from each node to each other, and one atomic read for each check of a credential. Nodes of an earlier release neither ask nor answer.
