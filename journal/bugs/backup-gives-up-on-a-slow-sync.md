# A backup gave up on one slow sync

Found by an independent test of the fix for hung writes.

## How it showed

One sync of 70 s on the backup's disk, as in a file server's failover, left no snapshot.

## Cause

A voter's limit of a minute for a write also applied to a backup's store.

## Fix

A backup's store waits, since no request or lock waits behind it. The wait is set before the store starts: a first form, which set it afterwards, raced with the survey.

## Cost

None.

## Test

`TestAPatientStoreKeepsASlowWrite`.
