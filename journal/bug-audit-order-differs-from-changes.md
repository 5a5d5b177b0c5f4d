# The audit log was not in the order of the changes

Found by independent tests of the operator's commands, by a model.

## How it showed

`audit-order-differs-from-changes`: a token and a revocation of one name were logged in the other order than they took effect.
`audit-after-skips-entries`: a reader that followed the log with `after` never got some entries.

## Cause

An entry's ID had the revision that its node had seen before the write. One that committed later could sort earlier.

## Fix

The ID has the revision that created the entry's key. The key can't know that, so it has a mark, which says to take it from etcd. A backup has the
entries under their IDs, since revisions don't outlive a restore. Keys without the mark are their IDs, so those of earlier releases stay as they were.

Making each write conditional on the log's last entry would also give the order, but a city's enrolments would then spoil each other's transactions.

## Test

`TestAChangeThatCommitsLateIsLastInTheAuditLog` and `TestTheOrderOfTheAuditLogOutlivesARestore` in internal/origin.

## Cost

Keys of the log end in `~`. While a node of an earlier release runs, its own entries and answers have the old order.
