# A large etcd failed backups, and held up look-ups

Found by an independent test of the operator's tools, by a model, and by reading.

## How it showed

With 60,000 enrolled tablets, `roadside backup` timed out every time (`backup-fails-at-the-citys-size`), and a release beside some purges held up
every look-up for seconds (`lost-race-stalls-all-lookups-at-the-citys-size`). The audit log, which was never trimmed, would have brought any cluster there.

## Cause

A snapshot read 2,000 keys at a time, and etcd counts all the rest for each page. The client gave each node 2 s.
After every transaction that lost a race, each node read and decoded all of etcd, to rule out a damaged record. It had 6 s for that, and otherwise began again.

## Fix

- Old entries of the audit log move to blobs, 5,000 at a time, so etcd has at most about 15,000. Pages are read from either.
- A refused transaction writes its conditions down, and a mirror that finds one false reads nothing. Any other reads all, but applies only what differs, and allows more time while etcd answers.
- A snapshot finds its pages' ends first, and its client limits silence and not the whole time.
- A restore archives a long log before etcd sees it. Loading three million entries and archiving them afterwards was tried first, and the cluster did not get as far as its founding.

## Test

`TestOldEntriesOfTheAuditLogLeaveEtcdAndAreStillRead`, `TestALongAuditLogIsArchivedAsItIsRestored` and `TestOnlyARefusalThatNoRaceExplainsHasAllRecordsReadAgain` in internal/origin.

## Cost

Each transaction carries its conditions twice. A node keeps the last part that it has unpacked. A node of an earlier release doesn't show archived entries.
