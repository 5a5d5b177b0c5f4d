# Damage that nothing had read

## etcd's database

One bit flipped in a title's key while another node was down. The key no longer fell in any table, so its checksum was never looked at,
and the node called the title unknown. A republish then succeeded on that node alone, since etcd judges a transaction's conditions
on each node's own database. The comparison of databases wanted two dissenters, and took any error for agreement. All three showed healed.

| option | verdict |
| --- | --- |
| check every key's checksum, whatever its table | built, and not enough: the control plane's records have none, and nothing covers revisions or a record that has vanished |
| a checksum in every value | not built: it needs a migration, breaks conditions on values, and still misses revisions |
| only a stricter comparison | built, and not enough: two nodes that differ can't tell which is right, a lone node has nobody to ask, and a learner could copy the damage and outvote the sound node |
| a hash of the database file at each stop | not built: a crash leaves none |
| **a ledger: a checksum of each record, taken from the write as it is applied, and their sum in `member.json`** | built. A node knows by itself, at each read and for the whole database |

The sum on disk is up to half a second behind after a crash. The comparison covers that, and now must agree before a node answers.

A flipped revision in a running node is read by no `Get`, but makes a transaction fail there alone. A failed transaction now leaves a
trace, and the catalogue reads everything through the ledger before it goes on.

A wrong guess in a test: a flip in a running node's file was found by the comparison, and not by the ledger. etcd went on answering reads of
its latest records from memory until the next write. A real leader writes twice a second, and the test now writes once.

I flipped one random bit in the database of a killed lone node with 20 titles, 599 times, a third of them in pages' headers. The node listed the same
titles 301 times, refused to start and named the damage 291 times, and crashed 7 times. It never listed others. Six crashes were bbolt's own check of
its pages, which runs in a goroutine that outlives the panic, so it can't safely be run ahead.

The count of failed starts seemed to take care of those. But 1,200 flips aimed at the bytes in use found worse: six times the process hung, and had to be killed.
All six were in the page that lists the buckets. bbolt trusts its pages, so no use of bbolt can check them. The node now reads them first as plain bytes.
Of 2,400 flips in a killed node's database, a third in pages' headers and a third in that page, 1,286 were named as damage and 1,114 served. None crashed or hung.
That run did not compare the answers of those that served.

## Packs and backups

Publishing and the backup both asked the index whether a chunk was there. So a second publish mended only the chunks that a viewer
had met, and a second backup reported success on a folder that could not be restored. Each now reads what it counts on.

The price is a read of every chunk that is already there: for a backup, the whole folder at each run. Remembering recent checks would save
that, and was not built, since whoever publishes again usually has a reason to doubt them. New content costs nothing more.

A damaged pack header cost the whole pack, and one damaged chunk a whole restore. The slots are now read without the header, and a restore
goes on and names what is lost.

## The quota

The embedded etcd has no client port, so nobody could have lifted a quota's alarm. It now has no quota. An outside one is probed with a write
that never takes effect: listing its alarms needs rights that the origin may not have.

## What the checks cost

The first release and the program with all these checks ran alternately on one machine of 4 cores. The differences are within the spread between runs.

| | first release | with the checks |
| --- | --- | --- |
| `roadside publish`, MB/s | 194, 243, 251 | 246, 235, 214 |
| `BenchmarkPublish`, 3 MB chunks, MB/s | 166, 266, 257 | 256, 264, 281 |
| the same, 12 kB chunks | 208, 212, 210 | 179, 245, 212 |
| serving on one core, Gbps | 5.2, 4.0, 4.1 | 5.1, 4.0, 3.6 |
| a new view, median ms | 4.9, 3.1 | 3.1, 4.2 |
| seconds from a restart to serving | 6.8, 7.1 | 5.5, 7.4 |

All of these publish new chunks. Publishing the same ones again, which now reads them, was not timed.

## The checks as they stand

| check | when |
| --- | --- |
| every page and record of etcd's database, its list of members too | before etcd starts, then every 10 s |
| that etcd's files are this node's, and of one moment | before etcd starts |
| each record against a checksum taken when it was written | at every read |
| all records against the sum of those, which is kept in `member.json`; the log against its own checksums | before the node answers, then every 10 s |
| the database against the peers' | the same. A node answers only once a majority has the same, and is not `HEALED` while the comparison fails |
| the sender's pages and records, once more | before a node that is far behind takes a copy of that database |

With over 25,000 records, those 10 s grow in proportion, up to 30 s. If etcd itself meets a damaged page before a check does, the process ends, and rejoins at its next start.
If two nodes differ, neither finds fault with itself, and the third is down, both refuse requests and name the third. A lone node with
damaged metadata exits, and says to restore from a backup. A node that fails four starts in a row, the last by a crash of its own, also rejoins,
but only beside a working majority. Kills and power cuts don't count.
