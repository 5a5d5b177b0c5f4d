# The origin at 53 million chunks, and a year in under an hour

Unless stated, runs were single ones, with three nodes and their clients on three cores of a busy machine.

## A start

A straight line from smaller runs gave 11 s and 3 GB. It was wrong about the memory: the index's cache had been filling up.

| | ready, s | until `HEALED`, s | resident, GB |
| --- | --- | --- | --- |
| before | 16.6 | 66 | 2.07 |
| the survey makes no hints that the index has, and sizes each table once | 11.2 | 48 | 2.03 |
| and the heap grows by half between collections | 11.2 | 59 | 1.50 |

The survey allocated 12 GB. It still takes 6 s of a node's one core, beside etcd's start and 1.2 s of outlines, so the rest of the wait is for the processor.
What is live is 750 MB: 330 of outlines, 240 of index and 90 of tracks. A smaller cache was not tried: the Bloom filters must fit, or each new chunk reads some.
A fixed `GOGC` would have cost a leader with 12,000 streams too, so the rule goes by how much of the heap has pointers.

## The year's commands

A publish of one chunk took 8 ms of processor time on the three nodes together, after these changes. They were not measured apart.

| found in the profile | share before | change |
| --- | --- | --- |
| creating and syncing a pack for each manifest | 20% | small puts that wait share a pack |
| handshakes, since a count closed the third node's connection | 11% | that request runs on, and nodes keep 128 connections |
| a new deflater for each manifest | 7% | a pool |
| a reading of the manifest on all nodes, which `Put` does anyway | | removed |

The rest is flat. A route for many commands at once was not built: etcd's five keys and a node's files for each title would remain, and a real night has 4,500 commands in hours.
etcd applies them one at a time, in about 0.1 ms each, so more cores should help until several thousand a second. On three cores, 60 nights ran at 203 a second beside other tests, and 400 at best.

### The whole year

The year's 1,642,500 commands need about 900 a second. On six busy cores they ran at 640, at 6 ms of processor time each.
The roofline is etcd's one goroutine that applies them: 0.15 ms each, or 6,000 a second. Syncs were not the limit: one took 0.6 ms, and the cores were nearly full.

| found in the profile | share before | change |
| --- | --- | --- |
| A publish beside a sweep's end read the sweeper's history. The ledger has no checksum of an old value, so it checked the whole database | 4% of the time | the mirror notes since when a record has named no deletes |
| After a refused write, each mirror searched all its keys for the cause, and took in nothing meanwhile | 3% | it first tries the keys that were the cause before |
| a full buffer for each small pack, a copy of a pack's spans for each hold, an inflater for each manifest | 28% of the bytes allocated | sized, skipped, pooled |

They were not timed apart. What is left is flat: collecting garbage 20%, etcd's applying 11%, and nothing else over 6% but HTTP as a whole.

| tried or weighed | result |
| --- | --- |
| 384 commands at once, in place of 96 | No faster, and 5.6 ms each in place of 5.0, with handshakes back in the profile |
| a title list that is kept up, and not sorted anew | Not built. It is 2.5%, and is made at most five times a second whatever the rate |
| a route for many commands | Not built. It would save the callers' requests and the receipts, but the rate is reached without a second kind of command |

**The wrong guess** was that the rate needed a change at all. Three alternating runs of 55 s on 32 idle cores, whose host was busy during the first four:

| | be947ecc | after |
| --- | --- | --- |
| commands a second | 1,400, 2,070, 2,480 | 1,890, 2,630, 2,450 |
| a night of 250 whole films, s | 48.5, 43.9, 40.2 | 34.8, 34.1, 27.7 |
| its p99 over the day's | 2.01, 1.68, 2.20 | 1.86, 1.79, 1.84 |

So no gain in the rate is shown: the few cores had been the limit. The later runs do more, though, since their nodes are processes with a leader.

### Letting a year pass

Receipts last a week and etcd's history ten minutes, so a year in half an hour would keep 52 times the receipts. The benchmark first ran the nodes inside itself,
and deleted their keys. That knew the catalogue's layout, and left out the leader. A cap on the number of receipts would have weakened a promise for everybody.
So their life is now a flag, which bounds the history too. The frequent compactions that come of it led to [a bug](bugs/compaction-taken-for-damage.md).
The 53 million chunks are still published to one node, whose three folders the others get as links: three real copies would take 24 GB.

The whole script then took 48 min 50 s on eight busy cores: 15 minutes for the catalogue, and 27 for the year's commands. It has not been run whole on an idle machine.
`year_over_first` was 1.198, a publish's processor time, which is too close to 1.2 for one run to settle. The cause of that growth was not looked for.
The 100 idle seconds take in the start of each node's first scrub, which brings that ratio nearer to 1.

## A start's p99 in a night

The benchmark's night is not paced, and fills whatever cores it has. In a trace, starts waited for no lock of the store or the catalogue. Nearly all their waiting was in
etcd's read of the head, which needs a turn of the processor on two nodes. And 62% of a node's time was the index saying that a new chunk is absent, three times for each.
That is now twice.
In two short nights afterwards, at under a million chunks, the p99 went from 20 to 85 ms, and the lookup's alone from 11 to 37. So the other requests slow as much, which points to the cores too.

I had put the index's cost down to its files' filters. In a young index, most of it was cache misses in Pebble's buffer, a skip list of 32 MB with no filter.
A filter of our own now stands in front: one word for each hash, about 80 MB at 53 million. With 2 million hints, a new object costs 0.3 µs in place of 10
(`BenchmarkNewObjects`, on busy cores). It is made again from the index whenever half as many hints have come, so nothing more is saved on disk.

On 32 idle cores and at 5 million chunks, the p99 rises 1.6 to 1.8 times. At 53 million on eight busy cores it went from 17 to 72 ms, **which misses the aim**.
The lookup alone went from 12 to 43 ms. Whether the cores or the size did that is not known. The night was not paced to hide it.

## Tests that changed

| test | change |
| --- | --- |
| the origin's `TestMain` | It ran 8 tests at once on any machine, and now three for each four cores, if that is more. They mostly wait: 24 at once took 145 s on three cores, without the race detector |
| `TestANodeThatBeginsNoMoreReadsIsNotHealed` | The same body, in a process of its own. It failed once among 24, though all 16 reads had hung. By reading, a signal for another test's child restarts an `open`, which then finds the pack back in place |
| `TestANodeThatDiesWhileSweepingABucketHoldsUpOnlyWhatItWasDeleting` | It failed in two runs of two under load. It took it that nobody relieves an unknown node, but that happens after 2 to 4 s. Now the stopped node itself has the step, and the bucket, which is in memory for this, holds back the record that ends it. The three checks are the same, and pass with 12 s of delay put in. My first change blamed the wrong line, and was taken back |
| `TestPurgedTitlesAreBuriedOnceEveryNodeReadsGraves` | It failed once: the node that stands for an earlier release knew its own number, and buried by itself. Now it hears none from its peers. The checks are the same, and pass with 8 s of delay put in |
| three tests on an outside etcd | They share one set-up |

## What is left

- `HEALED` waits 20 s for one core to read the whole index.
- At four times the catalogue, the outlines take 1.3 GB and the filter 0.3. That was not run: it needs over 32 GB of disk, and about 20 were free.
- `TestAimedDamageToAStoppedNode` failed once, among 16 tests with the race detector and other work on six cores. A healed node could not catch up within its second,
  and gave a revoked operator 503 where the test wants 403. Other tests logged five timeouts in the same five seconds. Neither the test nor that second was changed.
