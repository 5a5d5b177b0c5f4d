# In mid-upgrade, a reader of the audit log gets entries twice

Found by an independent test of upgrades, by a model. It is open.

## How it showed

`audit-follower-in-mid-upgrade`: two of three nodes were upgraded, and a reader followed the log at each node in turn. About one entry in six came twice. None was missed.

## Cause

[An entry's ID is the revision that committed it](bug-audit-order-differs-from-changes.md), and its key has a guess at that. An earlier node takes the key for the ID. Where another write came between the guess and the commit, the two differ.

## Why it is open

The earlier node can't be changed, so the keys or the upgraded nodes' reading of its IDs would have to. Three ways were thought through, and none was built.

| way | why not |
| --- | --- |
| Turn an earlier node's ID into the entry's true one | That node's page is in the order of the keys. Its last entry may have committed after one that the reader has yet to get, so repeats would become misses |
| Write the old keys until every node is upgraded | That is the old order, in which a reader misses entries at every node |
| Until then, also make each write conditional on the log's last entry | It would be right among the upgraded nodes' entries. But enrolments would spoil each other's transactions, and each node would have to know the others' releases before any logged write |

A reader that keeps to upgraded nodes gets each entry once. The changelog has that as a step of the upgrade.

## Test

`TestKnownIssueAnEarlierNodesAuditIDRepeatsEntries` in internal/origin. It makes the earlier node's ID from the key, as that node does.
