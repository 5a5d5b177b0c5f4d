# Sites missed a new cluster's revocations

Found by an independent fault test. c202f09c has it too. It is fixed for access points, and open for tablets.

## How it showed

A cluster that had revoked a tablet was founded anew on an empty folder, with the same keys. A site was added again, and kept its folder.
It served a tablet that the new cluster had revoked, and refused the one that only the old had, under a settled status.

## Cause

A list's version is an era and a revision, and both clusters are in era 1. The site asked for changes after the old cluster's revision, so it never got those below that.

## Fix

The origin already names its [lineage](bug-old-purge-bars-a-new-clusters-film.md) to sites, and a site now saves that with its list. When a stream names another, the site asks for the whole list, and moves to it.
The list that it leaves is shelved in the same file. If that cluster returns, its list is taken up again, and what a restore has undone is handed back. Meanwhile its nodes' answers are passed over.

| option | why not |
| --- | --- |
| Follow any answer's lineage, as purges do | Nodes that start on empty disks by mistake would end every revocation. Only a cluster that has added the site gives it a stream |
| Drop the list at a new token | A site is also added again after a restore, when its list may be the last record of a revocation |
| Keep both lists in force | A name that the old cluster revoked would be refused, though the new one has enrolled it |
| Begin a new cluster's revisions at the time of its founding | It rests on a clock, and fails if the old cluster had been restored to a later era |

## Cost

Each site fetches the whole list once after the upgrade, to learn whose it is. A shelved list stays on the disk. No message has changed.

## What is left

- Tablets get their lists of revoked sites from sites, and the signed lists name no lineage. It would have to be signed, and a tablet would need a rule for which of two is the present one.
- A site's list has no lineage if c202f09c saved or sent it, until as new a one comes from an upgraded node. A lower one can't be told from that of a node which lags.
- A site keeps the old list until the new cluster has added it. If its disk refuses the new one, it goes by the old after a restart, until it has a stream.

So give a cluster that is founded anew its own keys, or empty its devices' folders.

## Test

`TestAStreamBringsTheListOfAClusterThatIsFoundedAnew` in internal/offer/agent, and `lineage_test.go` in internal/api/revocation, where `TestKnownIssueADeviceKeepsAnEarlierClustersRevocations` shows a list with no lineage.
