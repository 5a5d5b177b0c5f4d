# Forgetting purged titles

After 365 nights, 150 publishes took 246 s in place of 10, and an idle node 0.9 cores. Half a million purged titles kept their rows.
Each new name was compared with all of them, and each node read them all every 10 s.

A row does three things: versions go on rising, a late command from the title's earlier life is refused, and its viewing time is still taken. Only the last option was built.

| option | verdict |
| --- | --- |
| one floor for all versions | New titles would not begin at 1, each rise would refuse publishes under way, and viewing time would be dropped |
| move the rows to blobs, as the audit log is | A lost blob would stop every new publish, or reuse a version |
| **12 bytes each, 2,000 to a record** | No answer changes. A year is 270 records and 6.6 MB, which is still growth |

A first publish compares that its title has no row. After a burial that is true again, so it also compares the record that burials write.
Burials wait until every node gives a protocol number.

A week's receipts and the recent audit log double etcd's records within the first week. So checks of the database are spaced by its size, up to 30 s.
Damage that no read meets is then found up to 20 s later.

## In the folder

`etcd/` holds the catalogue, the members and the pointer to the active placement. Once over 1,000 titles are purged and every node is upgraded, each keeps only 12 bytes, so that its versions go on rising. 04da27c doesn't read those.
