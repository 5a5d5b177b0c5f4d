# Sites miss a new cluster's revocations

Found by an independent fault test.

## How it showed

A cluster that had revoked a tablet was founded anew on an empty folder, with the same keys. A site was added again, and kept its folder.
It served a tablet that the new cluster had revoked, and refused the one that only the old had, under a settled status.

## Cause

A list's version is an era and a revision, and both clusters are in era 1. The site asks for changes after the old cluster's revision, so it never gets those below that.
Tablets keep their lists of revoked sites with the same code.

## A fix that was undone

In 240e6076 a site saved the origin's lineage with its list. When a stream named another, it moved to that cluster's list, and shelved its own for the first cluster's return. That mended this case for sites, though not for tablets.

An independent test then tried the likelier story: an origin loses its disk, is started empty, has a site added, and is restored from a backup after all. Three things were worse than before:

- One `aps add` on the empty origin lifted that site's revocations.
- A revocation in the empty cluster was shelved at the restore, so the tablet was served again.
- A site that the backup lacked got no stream, and so ignored the restored cluster's revocations.

A restore is the ordinary way back from a loss, and a cluster that is founded anew can have its own keys. So the change was undone.

## Fix

[Purges have a lineage for this](old-purge-bars-a-new-clusters-film.md). Here it must be in the signed lists, since tablets and sites pass them on, and a device needs a rule for which of two lineages is the present one.

| shortcut | why not |
| --- | --- |
| Drop the list at a new token | A site is also added again after a restore, when its list may be the last record of a revocation |
| Begin a new cluster's revisions at the time of its founding | It rests on a clock, and fails if the old cluster had been restored to a later era |

Each part of [the list of what is withheld](../withheld-list.md) now names its cluster, and a device refuses any other's. A site moves only when it has a new credential and the origin itself names another cluster, so a
new token after a restore clears nothing. Of the three faults above, the first remains by choice: a token from the empty origin does clear that site's list. The other sites keep theirs, and the status names them.

## Test

`TestADeviceMovesToAnotherClusterOnlyWhenItIsEnrolledAgain` in internal/api/withhold.
