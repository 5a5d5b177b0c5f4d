# Remembering 90 days

A bus stalled for a minute, and ten minutes later the console said that no such vehicle had reported. The leader kept five minutes of sums in memory, with no time or place within them.
Nobody could rank the sites, or see which vehicle spent the cellular.

## The rows, before choosing

| table | rows in 90 days | of one day | on disk, measured afterwards |
| --- | --- | --- | --- |
| vehicles by hour | 60,000 × 2,160 = 130 million | 1.44 million | 2.9 GB, 22 bytes a row of 15 noisy sums |
| sites by hour | 26 million | 288,000 | 1.0 GB |
| lines by hour | 2 million | 24,000 | 0.05 GB |
| incidents | guessed at 45 million; capped at 170 | 500,000 | 1.3 GB |
| each day's totals by name | 6.6 million | 73,000 | 0.2 GB |

No layout adds up 130 million rows in a second on a few cores, so the totals of each day are a must. With them the widest question reads 8.6 million rows: 90 days, and today's 53 files of 60,000 each.

## The store

Only the last was built. The others were turned down by argument, and have no measurements.

| option | why not |
| --- | --- |
| SQLite without cgo (modernc), one database on each node | It compiles here. But 72,000 upserts every 15 s would be replayed on each node from a log, and a node that lost its disk needs a copy of a live database of over 6 GB. Two mechanisms, and a damaged page costs everything |
| Pebble, which is linked already | The same log and snapshot, and sums over rows that are not columns |
| The origin's blobs, with pointers in etcd | A write of etcd every 15 s, which ends the term if it fails. A backup would then keep journeys for longer than was promised |
| DuckDB | It needs cgo |
| **Parquet files that never change, copied by name** | Chosen. Replication, healing, backup and restore are all one act: copying a file that one lacks |

A file is a zip of Parquet shards of 8,192 rows. One Parquet file for each table would make a batch five files that must appear together. And Parquet's checksums leave out the footer, whose statistics
would then silently drop rows; the zip's cover all that is read. The manifest has each shard's names and times, so no footer is read to find one.

Files are merged from 15 s to five minutes, an hour and a day. Without the five minutes, the current hour alone would be 17 million rows.

## Nothing twice, without agreement

Each file lists whose records it has and of what times. A reader takes the fullest files that share nothing, and what those lack is the answer's `missing`. So one rule gives merging, healing and honest gaps.
Only the leader merges, and only when it has all that its peers list: two merges of overlapping sets can't both be read.

A report that is sent again to a new leader was harder. The set of IDs that were heard is in the old leader's memory.

| option | |
| --- | --- |
| Save the IDs with each batch | 1 MB a batch, and still wrong if the old leader's last batch turns up after the new one has begun |
| Count a batch only once a majority has it | A second protocol, and a paused leader still gets through |
| **Each report carries its age, and a leader sums none that was made before its term** | Chosen. It loses the reports of an election, which is a gap anyway, and those that a tunnel held over it |

Incidents are too valuable to lose so. They carry a mark, and copies are dropped when read.

## Causes

The cause is judged when an incident is written, 20 s after its start, by an hour of each site's faults in memory. That replaced the memory of only the last spell of each kind, and serves the live suspects too.
A new leader reads the last hour's outages back, for reports from a tunnel. Judging at each question would need every spell of a full backhaul on disk, which is most of the busy sites on every evening.

The five-minute figures stay. The status and the alerts are made of them, and must not wait for a disk.

### What the drill found

Its first run failed on the tunnel, twice over.
- The stall was dated 25 s late. The report had been written into the silent link, and arrived when the tunnel ended, with the age that it had left with. I had taken the time in transit for nothing.
  A tablet now sends a report over cellular only after a small request has been answered. A clock from the origin's `Date` would not do: an answer waits in a tunnel just as long.
- Its last 3 s were put down to the backhaul of a site that the bus had left a minute before. Only one that was left within 30 s counts now.

A site that had no backhaul at all also counted as having a full one. And a proxy with a 16 kB buffer on loopback made sound sites measure 9 Mbps of 50, which was the drill's own fault.

## Which backhaul to upgrade

A street evening on 400 sites of Porto (seed 3, 1,200 s of warm-up and 1,200 scored). Each site's load was sampled at every bulletin, as the leader does, and the first 40 by each ranking were given 100 Mbps in place of 20. One run each.

| the tenth with the most | late | loss | of it removed |
| --- | --- | --- | --- |
| none | 21.2% | 0.0740 | |
| **worth carried by the backhaul** | 2.8% | 0.0065 | 91% |
| bytes served | 3.2% | 0.0066 | 91% |
| time with a full backhaul | 4.4% | 0.0137 | 81% |
| luck | 10.8% | 0.0355 | 52% |

The time for which a backhaul is full was my first guess, and can't tell them apart: 147 sites are full for over 95% of the evening. Bytes served do as well as worth here, where all backhauls are alike, though only 24 of the 40 are the same.
Worth is kept since it falls to nothing at a busy site that has been upgraded, and bytes don't. That case was not simulated, and small cities have overstated gains before.

## Speed

Three cores, which other work shared throughout, so each figure may be off by half. [The current ones](../docs/performance/history.md) are in the manual.

| change, each on top of the last | cellular, all months | vehicles ranked | a quiet site's incidents |
| --- | --- | --- | --- |
| a slice of strings for each column, a heap object for each total | 1.29 s | 2.20 s | 2.64 s |
| columns as bytes and offsets, in buffers that are used again, and totals in flat arrays | 0.54 s | 1.06 s | 0.94 s |
| adding by column and not by row | no change that could be seen | 0.81 s | |

The first spent a third to a half of its time collecting garbage. Incidents are in order of vehicle, so a site's are found by reading one column of all 45 million. A filter for each shard would take 33 MB of memory, and was not built.

Zstandard made a day 54.9 MB, and Snappy 59.6. Snappy was taken: an encoder of the first is megabytes, and the package's tests took 96 s under the race detector, against 27.

## The broad questions

Three still took over a second. Timing every command showed more: a middling site's 90 days took 2 s, a line's 3 s, and every vehicle as CSV 2 s. And the console first takes a name for a line's, so looking for a vehicle read all 45 million rows to find nothing.

All figures are from two cores that other work kept busy, on a machine with a load of 60 to 140. The same command varies by a factor of two. Old and new were run in turn, six times each, and printed the same rows.

| through the command, s | before | after |
| --- | --- | --- |
| a quiet site's incidents | 1.0 to 1.5 | 0.12 to 0.16 |
| a middling site's | 1.9 to 2.6 | 0.15 to 0.29 |
| a line's | 2.9 to 3.9 | 0.6 to 0.9 |
| the console's search for a line that is not there | 0.6 to 1.1 | 0.02 to 0.03 |
| all outages, as CSV | 1.3 to 2.5 | 0.6 to 1.5 |
| all months' cellular, as CSV | 1.2 to 1.7 | 1.1 to 2.0 |
| all vehicles, as CSV | 1.6 to 3.0 | 1.5 to 2.3 |

The last two show no gain through that noise. In processor time, over three runs each, the command's part fell from 0.7 s to 0.3 for cellular, and from 1.1 to 0.7 for vehicles, and the origin's did not fall.
In a quieter minute the three exports took 0.7 to 1.0, 0.7 to 0.8 and 1.1 to 1.3 s.

| change | by itself |
| --- | --- |
| **Incidents are kept three times: by vehicle, by line and by site** | All of the first four rows. It costs 2.3 GB, or 43% more, and a day's merge takes 4.2 s for 2.7. Merges needed nothing new, since each order is just a table |
| **Outages are sorted as small records, with no maps** | The store takes 130 ms for 517. Most had gone on growing two maps of 182,000 entries, and on their garbage |
| **CSV cells pass no regular expression** | Not timed apart. With the one above, all outages took 1.1 s for 1.6 |
| **The command asks for CBOR** | Encoding and decoding take 0.26 s for 0.71 with outages, 0.15 for 0.33 with cellular, and 0.19 for 0.69 with vehicles |
| gob in place of CBOR | Half of that again, but a third encoding for a tenth of a second. Not taken |
| A lock for each column of sums, so that one shard is added while the next one's names are looked up | Nothing on two cores: cellular 400 to 435 ms against 417 to 438, and vehicles 625 to 683 against 503 to 575. Taken out |

A filter for each shard was turned down again, by argument: a middling site is in half of all shards, and a line in all, so it helps only the quiet ones. It would have cost 33 MB, and not 2.3 GB.

What is left is adding up 8.6 million totals: 0.5 s for one column and 0.7 for all, of which looking up names is 0.1 to 0.2. Totals by month would end that, but files go by days so that they can expire. They were not built.

The drill passed on this code, at its first run.
