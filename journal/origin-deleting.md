# When the origin deletes

## The problem

Fault tests made [a purge](bugs/purge-deletes-the-last-good-copy.md), [a salvage](bugs/salvage-deletes-the-only-good-pack.md) and [a publish](bugs/read-error-erases-another-title.md) each destroy
an acknowledged chunk's only good copy. Each acted on a name, a hint or a count that nobody had read back.

## The rule

Nothing is deleted, overwritten or renamed over until its bytes are shown to be unwanted, or the very copy that stays has been read and checked. A read that failed proves nothing.

## What is in a pack that nothing names?

A pack in a bucket has no table, and the catalogue has forgotten its manifest. Only the last option was built.

| option | verdict |
| --- | --- |
| Rely on a scrub that judges each copy | Damage may be three days old before it is seen |
| Check in the `purge` command, while the manifest is known | It misses damage between the command and the sweep, and all that a salvage makes garbage |
| Ask the index, or the node's memory of purged versions | Neither outlives a kill or an empty folder |
| Read every live pack first | Days for each purge |
| **Find the manifests among the loose garbage, and delete them last** | Any node can, from the bucket alone, and no format changes |

A pack whose manifest is lost too goes unread. No reader could find a chunk in it.

The first form failed the whole sweep at any failed read, and an independent test showed that one unreadable object then stopped every purge. Now such objects stay only while a pack lacks its manifest,
and so does that pack. A copy that is to stay and can't be read is rescued. `TestGarbageThatCannotBeReadHoldsUpOnlyThePacksThatItMayDescribe` shows the first.

## Every place that deletes or overwrites

Paths are under internal/keep.

| where | what | on what evidence |
| --- | --- | --- |
| **Packs on a disk, and in a backup** | | |
| blob/garbage.go `Step.Erase` | copies that nothing holds | The slot was read, and no hold has or lacks its hash. A held twin has just been read whole. A slot with no name goes only if no hold lacks anything |
| blob/put.go `Put` | a damaged copy | Its slot has the object's hash, and checked bytes have been synced in a new pack |
| blob/survey.go `keepWholeCopies` | twins that a crash left | Both slots were read, and the one that stays was read whole |
| blob/erase.go `Delete` | named objects | The slot was read, and has no other object |
| blob/erase.go `eraseIn`, pack.go `eraseSlots` | the file, or slots and their bytes, for all of those | The table or slot is read again, and has nothing else |
| blob/put.go `renameToFree` | nothing | No file has the name |
| blob/put.go, survey.go | `.partial` files | No put that made one has returned nil |
| backup/prune.go | old snapshots, and then objects by `Step.Erase` | `--keep`, and the holds of every snapshot that stays |
| backup/snapshot.go, history.go | the latest snapshot | The origin's follows from it |
| **A bucket** | | |
| origin/sweep_bucket.go, for a purge | loose objects | No version names them behind the fence, and every version's tracks were read |
| the same | packs | Likewise, and each shared chunk was read where it stays, or put loose |
| the same, for the packer | loose chunks | Each was read from the present key of every version's own pack |
| blob/s3/floor.go `replace`, floor_packs.go | keys below the floor | The present key was read, and is whole |
| blob/s3 `Put`, `PutPack`, `Shelter` | whatever the key had | The bytes match the name, and the bucket checks their MD5 |
| origin/bucket.go, takeover.go | the notes | The bucket is this cluster's, or `--take-bucket` was given |
| **Metadata** | | |
| origin/catalogue `Purge`, `DropBlob` | versions and blobs | An operator's command, or the leader's in its term. origin/fork.go stops a sweep for a version that left otherwise |
| origin/catalogue `DropLostBlobs` | blobs | Every node has looked, with no failed read |
| origin/catalogue `Bury`, `ArchivePart` | purged titles' rows, and audit entries | The same transaction writes the grave, or names a blob that a majority has |
| origin/catalogue | tokens, claims and receipts | They are used, revoked, ended or old enough |
| origin/member `setAside` | etcd's files, and those set aside before | A majority whose database was compared has taken the node as a learner |
| origin/member `discard` | etcd's files | Their founding never ended |
| origin/member/salvage.go | `member.json`; etcd's files are only renamed | The snapshot has been staged |
| origin/restore.go `finish` | `restore.cbor`, `restore.attempts` | The cluster was founded in that era |
| **What is made anew** | | |
| origin/outline | outlines and tracks | Their version is purged. A lost manifest's tracks stay |
| the indexes, a serving node's cache, `reserve`, `etcd.salvage/` | all of it | None is needed |
| `member.json`, `witness`, `revocations`, `committed`, `lost.*`, `scrub.*`, and a backup's notes | the earlier state | A later state of the same writer |

## The seeded test

`TestNoOperationTakesALiveChunksLastGoodCopy` gives a lone node titles that share chunks, and shuffles damage, read errors, purges, mends, restores and salvages, on a disk and on a bucket.
After each step it stops the node, puts back a stale index, and searches the stored bytes for every live chunk. At c202f09c, five of its six runs fail.

Its first form lost nothing in a bucket at c202f09c, so each purge now comes straight after fresh damage.

## What is left

A copy may be damaged just after it was read, and before the other is deleted. That is no different from damage just after the delete.
