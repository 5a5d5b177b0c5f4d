# The design review

Two readings of the code and docs, each by a reader who had written none of them. [The second](#the-second-reading) took what the first left out.

The first covered the command line, the tablet, publishing,
GTFS, S3, the catalogue, the leader's term, the holder and the access point's request path. The planner's and the simulator's
arithmetic was not read. The tools were a search for repeated runs of six lines, `deadcode -test`, a count of the uses of each
exported name, the import graph, and scripts that hold the docs' links, paths, commits and flags against the tree.

## Faults found

| fault | how it showed | change |
| --- | --- | --- |
| Every tablet downloaded the whole placement over the radio at every activation. A repair can activate one every 20 s | Known, and read in the code | After a download, a tablet waits a second for each 10 kB of it. A fixed interval would have held up a small city for nothing |
| An upload to SeaweedFS failed under concurrency | The conformance suite failed 3 runs of 4 on two threads. SeaweedFS 4.18 closes a shared inner connection and then answers 500 in bursts; its pull request 10948 describes that | The client library's 10 attempts in place of our 4: 3 runs of 3 passed, two of them through such bursts |
| With an outside etcd, the catalogue's watch could stay silent for ever on a node that was cut off | etcd's guarantees say that such a watch may never deliver. Not reproduced | The watch requires a leader, as the fleet's already did |
| A byte range with no offset, after an `#EXT-X-GAP`, began where the gap did | Reading RFC 8216, 4.3.2.2 | It follows the gap. The files had come out right, but the chunks were cut in the wrong places |
| `--grace NaN`, `--seekers -1` and the like ran. `--reserve 0` and `--grace 0` silently meant the defaults | 30 bad command lines for `sim`, `drill`, `plan` and `compare` | One check of all numeric flags. Wrong arguments show the usage |
| A drill of a full-size scenario would have filled the disk | Its checks, read | It compares its needs with the free space first |
| Ctrl-C did nothing while planning, however often it was pressed | Read in `main` | A second one ends the program |
| A power cut's first repair threw away the filled copies of the repair that it replaced | `TestPowerReturns` failed | Reverted; see [rollout.md](rollout.md#replacing-a-pending-early-repair) |
| `roadside aps tokens` printed no rows within 100 ms of `roadside load` | A test that runs the two commands failed once. Until the leader's next step, new access points showed as `reconnecting` | They show as `new` at once |
| The real-time tests failed when short of CPU | Pinned to two cores that were already busy, the demo's tests broke the fourth promise 24 times | Their limits are unchanged. `make test` runs them last, one package at a time. They still need two free cores |

## Written twice

The search for repeated lines found only imports, flag tables and test set-up. The real twins were short, and spelt differently:

| what | copies | now |
| --- | --- | --- |
| a sleep that a context ends | 5 | `pause` |
| a priority queue over `container/heap` | 3 | `minheap`. A generated city came out byte for byte the same |
| a parallel loop | 2 | `parallel` |
| syncing a folder | 2 | `durable` |
| the time to a new leader, and the speed of publishing | 2 pages each | one page |

`deadcode -test` found nothing, and no Go file has 400 lines. Every stored format had a version; [CHANGELOG.md](../CHANGELOG.md) lists them.
The linter's layer rules left out 15 packages and the origin's sub-packages. They now leave out only the tools of the drill and the load test, `web` and the
browser tests' harness. The linter also forbids skipping a test, which replaced a search of the test log.

## Other people's documents

| of | read | agrees | differs, or was not said |
| --- | --- | --- | --- |
| etcd | "etcd API guarantees", 3.6 | Reads are linearizable by default. A watch never splits a revision. A write that timed out may have happened | The silent watch, above. An outside etcd needs compaction turned on |
| S3 | The SDK reference for `HeadObject`. The consistency model only as others quote it | A put or a delete shows at once | Without `s3:ListBucket` a missing key is 403, not 404. The docs now say so |
| HLS | RFC 8216: the start of section 4, and 4.3.2.2 and 4.3.2.4 as others quote them | UTF-8 with no byte-order mark; relative URIs; padded AES-128 segments; the playlist's content type | The gap, above. Control characters in a playlist are forbidden, and we pass them on |
| GTFS | The reference for routes, trips, stop times and calendars; frequencies as others quote it | Times past 24:00; blank times; `end_date` included; `end_time` left out; blocks; either calendar alone | It sets no last hour, and we refuse 72:00:00 and later. A feed with only on-demand service may lack columns that we require |

## Left as it is

- Two Dijkstra searches, in `traffic` and `plan/journey`. They share the queue, but not their graphs or their precision.
- The simulator's own parallel loop, which gives each goroutine its own scorer, and the waits that also wake on a signal.
- Each stored format writes its own header. One envelope would be tidier, but would change every format for no gain to a user.
- `tablet` and `agent` import `fleetapi`, which also has the operator's client, to verify one record. It links no origin code.
- A tablet still downloads a placement whole. A difference against the one that it has would be far smaller after a repair.
  The simulator gives tablets the forecast for nothing, so neither the download nor the staleness is in its figures.

## The second reading

It held the scorer, the simulator, the planner's demand, table and bound, the placement's formats, the floor, the comparison and the report against the
definitions of a scenario, and read the last hour's changes before the first release. It read the planner's prices, ranking and chains too. Repair was
run, but read only where that hour had changed it.

Reading gave suspects, and runs convicted them. A city of 60 access points simulates in a second, so it was bent in about 80 ways: each key of `city.json` at
0 and at extremes, overrides, no history or roads, one access point, odd names, and each event alone and in pairs. Each log went through the referee.
About 25 such variants of 12 access points ran as drills.

| fault | how it showed | change |
| --- | --- | --- |
| A forecast of 0 meant "unknown", so the mean. A track with a share of 0 has such a forecast | With the least 60% of forecasts set to 0 and no measured views, placement misses were 74.9%. With a small number in their place, 73.3% | Half the least forecast, unless views belie it. No factor can correct a 0, so a title with views still starts from the mean |
| One access point without backhaul made the repair times null | It counted as reachable, so chunks that belong on every disk stayed short | It counts as unreachable |
| `rollout_s` counted titles, so a republish under way could pass for a small release | 333 s, where the release's last placement came at 453 s | Earlier republishes are counted too |
| Simulated filling took up to a fifth of the origin's link, beside viewers who took all of it | The referee refused a release at 100 Mbps | The viewers' throttle carries the filling as a debt |
| With `cellular_district_mbps` 0, simulated tablets still counted on cellular | 54% stalled, against 37% with `cellular_link_mbps` 0, and the referee refused the first step | The two give the same result |
| A start wait was noted when the first chunk played, so never if that was after the window | 3600 s at the 99th percentile with `startup_s` 30 and unlimited disks | Noted on arrival. Playing the chunk early did the same, but moved every other figure a little |
| A wiped `lru` cache kept what it had pulled | Disks wiped every second still hit 6% | Emptied |
| A drill that left two of three origin nodes down waited out `--settle`, and its audit needs a majority | It was still waiting two minutes after its window, and was stopped | They get power for the audit |
| A drill's log had no record of the disk of an access point that lost power at time 0 | The referee took its copies, when power returned, for ones that had crossed no backhaul | Rows of no length at time 0 |
| A site with no disk or no backhaul ended a drill | Its process refused to start | It gets a quota of one byte, or a link that is cut from the start |
| `floor` panicked on views a minute before time 0, and `report` if all titles were `new` | Both crashed | Fixed |

Then 320 random mixes of physics, overrides and events were simulated with no crash, no violation and no log that the referee refused.
The same small city also caught two regressions within minutes of their landing: a release that filled three times the bytes for no
fewer misses, and verdicts that took 5 s during a fill.

Nothing was found in the scorer's shares and loads, which agreed with the referee's to six places on every log that it accepted, in the placement's formats,
or in the late changes. Six of a scenario's files were saved in about 290 other ways, and none was misread.

Of 80 pairs with repeated lines, three were one piece of logic: the listings' JSON switch and table, and the set-up of two pairs of tests. The others are imports, flags, struct
fields and a few lines of locking. Reading found two more, which the search can't see: seven sorts of indexes by a value, now `ranking`, and two checks of a tablet's name. `deadcode -test` again found nothing.

Left as it is:

- Viewers stop at the window's end, so a view of its last second or two counts as never started. That is 0.1% of a 30-minute window's views, and it
  can only raise the start waits. Going on for them would add bytes to `origin_load`.
- A request that waits for airtime across a switch is sent as placed, though the copy is no longer offered. The referee refused one drill for that: a copy went out
  1.1 s after its offer ended. The daemon keeps such copies on purpose, to keep its word to the tablet, while the simulator withdraws them. Withdrawing them in
  the daemon too gave three accepted logs of three, and was not kept.
- An access point with no spare disk relays nothing, while the peers are granted 16 chunks of memory.
- The referee splits a row at every comma, so it can't read a log whose names need quotes.
