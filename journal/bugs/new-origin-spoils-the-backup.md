# A new origin's backup deleted the lost one's only snapshot

Found by an independent fault test, by a model.

## How it showed

An origin and its outside etcd were lost, and started empty. The nightly job published the same films, and `backup --keep 1` dropped the snapshot with the sites, the revocations and the audit log.

## Cause

Only the embedded etcd gave a snapshot its cluster's stamp. With either kind, any higher era passed too, so a new origin that had once been restored could do the same.

## Fix

A cluster that is founded on nothing draws a word, which every backup, restore and salvage carries on. A backup refuses an origin with another word, in any era. A cluster of an earlier release has none, which tells it from each new one. The word is an ordinary record, since an earlier `backup` would drop a new field of the snapshot.

## Test

`TestANewOriginWithTheSameTitlesIsNotBackedUpOverTheLostOne`, on both kinds of etcd.

## Cost

The key `origin/lineage/word`. Two clusters that earlier releases founded are told apart within one era, by [their audit logs](backup-overwrites-a-later-folder.md).
