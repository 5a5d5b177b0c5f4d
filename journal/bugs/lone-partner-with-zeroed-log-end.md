# A lone partner believed a log whose end was zeroed

Found by a reading of the code, and reproduced by an independent test of the origin, both by models.

## How it showed

`lone-partner-with-zeroed-log-end`: the last entry of the surviving partner's log, an acknowledged withdrawal, was zeroed. The node signed the title as live.

## Cause

It read its unapplied entries from the log's files, where zeroes pass for the end. It told restarting nodes where its log ended in the same way.

## Fix

The entries now come from the log that etcd holds in memory. Each reading of the files must reach that log's last entry, or the node counts as damaged.

etcd exports neither that log nor its last index, and `raft.status` has only the commit index. So the field is found by reflection, and a release of etcd that moves it fails every start.

## Test

`TestWithItsPartnerAwayANodeAnswersForAllButTheTitlesInDoubt` in internal/origin.

## Cost

A tie to a private field of etcd. A lone partner's lookup no longer reads the disk.
