# A lost race held up every node's look-ups

Found by an independent test of the operator's tools, by a model.

## How it showed

`lost-race-stalls-all-lookups-at-the-citys-size`: with 60,000 tablets' credentials, a release beside purges kept views from opening within 2 s.

## Cause

A transaction whose conditions fail may have met a damaged record, so at each one every node read all of etcd again, and answered nothing meanwhile. A commit that lost to a sweep's fence was enough.

## Fix

Such a transaction writes its conditions down. A mirror that finds one of them false knows that it was only a race, and reads nothing. Old entries of the audit log also move from etcd to blobs.

## Test

`TestOnlyARefusalThatNoRaceExplainsHasAllRecordsReadAgain` and `TestOldEntriesOfTheAuditLogLeaveEtcdAndAreStillRead` in internal/origin.

## Cost

One more key in etcd. A refusal by a node of an earlier release has no conditions, and still has all records read. Such a node doesn't show the entries that have moved.
