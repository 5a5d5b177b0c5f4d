# The design review

One reading of the code and docs, by a reader who had written none of them. It covered the command line, the tablet, publishing,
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
