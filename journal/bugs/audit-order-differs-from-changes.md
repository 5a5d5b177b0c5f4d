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

## The log as it stands

| what | logged |
| --- | --- |
| `publish`, `withdraw`, `purge`, `token`, `enrol`, `revoke`, a `renew` that puts a credential on record, and each step of the `keys` | in the change's own transaction, so just if it happened |
| `city`, and the other [commands](../../docs/api.md) by their paths | in the command's own transaction, with the first 16 kB of its body and the first 400 kB of the sites or titles that it names. `failed` means that it was refused, and changed nothing. One that takes several transactions is entered at the first, and is `unknown` until the last |

The log survives what titles survive, is in backups, and goes back with a restore. About the last 15,000 entries are in etcd, and older ones in blobs, once every node has been seen to run a release that reads those. Nothing deletes an entry. Its order is that of the
changes, whatever the nodes' clocks say, so a reader that asks for those after its last misses none. Reads, dry runs, and callers that were not let in, are not logged. Operators who share a credential can't be told apart.
