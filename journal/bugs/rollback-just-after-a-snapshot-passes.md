# A rollback passed if its lost changes fell between two epochs

Found by an independent test of [epochs](../list-history.md), before any release had them.

Three running voters were snapshotted, a film was purged, and the disks were put back. After one revocation the site returned, the status said "settled", and the film played. In a second form, any number of changes were lost, and two restarts hid them.

An epoch began at its own row's revision. A start writes a few other things first, and those revisions stayed with the snapshot's epoch, which was also that of the lost changes. And an epoch with no change was deleted, which gave all its revisions back to that one too.

An epoch now begins right after the list's last change. Its writer must be sure of that revision, or a true change would get another name and stop a sound cluster. So the write holds only if nothing else was written since the node looked. After 30 tries the cluster is plainly serving, so some node has covered the rollback, and the epoch begins at its own row and deletes none.

Writing the epoch first would not do: other nodes write too, and the second form would stay. Keeping every epoch would let a node in a loop of restarts grow each signed part.

`TestARollbackToASnapshotOfRunningNodesShows` has both forms, and both failed before.
