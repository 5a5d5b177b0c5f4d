# A salvage founded a cluster on a damaged database

Found by an independent test of the operator's tools, by a model.

## How it showed

`salvage-accepts-damaged-metadata`: two of three disks were lost, and one bit had flipped in a page's count of records on the third. A start found that. `salvage` exited 0, the new cluster was healed without some titles, and the next purge deleted their chunks. A zeroed page made it panic.

## Cause

A salvage started etcd with none of a start's checks. Only the catalogue's records have checksums of their own, and those don't show that one is missing.

## Fix

A salvage calls the same two checks as a start, before it changes anything: `inspect` for the log, the pages and the records, and the ledger's `verify` for the sum in `member.json`. It also refuses a folder in mid-rejoin, which a start never runs either, and whose sum has been dropped.

A folder whose `member.json` is lost is still taken, as a lone node's start takes it. It has no sum and no list of nodes, and gets the other checks.

The other readers had no such gap, by the code. A backup reads through the ledger of a running node, and its listing of keys sets off a check of the whole sum. A restore reads no database. `storedEra` reads through the check of the pages.

## Test

`TestASalvageRefusesWhatAStartWouldAndChangesNothing` and `TestASalvageTakesASoundDatabaseWhoseStateIsLost` in internal/origin.

## Cost

A salvage reads the database twice more. If the only folder that is left is damaged, the way on is a backup. So it is for a copy that was taken file by file from a running node, if its files are not of one moment.
