# A node with a full disk served revoked callers by an older list

Found by a model that read the code after [an earlier fix](unsaved-revocation-is-forgotten-on-a-full-disk.md), and shown by the tests below.

## How it showed

One node of three was down or full at a revocation, or killed before it had saved it. With its disk full, it gave chunks and manifests to the revoked tablet. That repeats on real processes.
A lone node answered an enrolment before it had saved it. Killed then, and started on a full disk, it would have refused the new credential and served the ended one. With room it reads both from etcd, and nobody is shut out.
A lone node with no file at all took that for a list with no entries.

## Cause

A node whose etcd is stopped went by its own list, with nothing to show that this was the latest.

## Fix

Its own list may refuse a caller, but admits none. It asks every node. One that has a majority decides. If none has, all must agree, and each must be sure to have the revocations that it acknowledged itself:
it has caught up since its start, or is a lone node that has read its file. So the nodes of a cluster whose disks fill together go on serving.

A lone node saves the list before it answers an enrolment or a list that is handed back, too. If it can neither save it nor mark the file as outdated, it acknowledges nothing.

To have a full node of several serve nothing would have been shorter, but gives up a documented service. To copy a peer's list now and then leaves a gap, and needs a rule for when a copy is too old.

## Test

internal/origin/standing_linux_test.go, `TestALoneNodeSavesAnEnrolmentBeforeItAnswers` and `TestALoneNodeAcknowledgesNoRevocationThatItCanNeitherSaveNorNote`.

## Cost

Each request to a full node costs a call to each peer, and a read of etcd there. It takes up to a second if a peer runs with no majority. With no majority and a node that is down, or has restarted since, a full node serves nobody.
An enrolment makes one more read of etcd, and on a lone node writes the list if it has ended a credential.
