# The origin at 53 million chunks, and a year in under an hour

All runs were single ones, with three nodes and their clients on three cores of a busy machine.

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
etcd applies them one at a time, in about 0.1 ms each, so more cores should help until several thousand a second. That is not shown: 60 nights ran at 203 a second beside other tests, and 400 at best.

## A start's p99 in a night

The benchmark's night is not paced, and fills whatever cores it has. In a trace, starts waited for no lock of the store or the catalogue. Nearly all their waiting was in
etcd's read of the head, which needs a turn of the processor on two nodes. And 62% of a node's time was the index saying that a new chunk is absent, three times for each.
That is now twice. A Bloom filter of our own in front of the index would remove most of the rest, and was not built.
In two short nights afterwards, at under a million chunks, the p99 went from 20 to 85 ms, and the lookup's alone from 11 to 37. So the other requests slow as much, which points to the cores too.

## Tests that changed

| test | change |
| --- | --- |
| the origin's `TestMain` | It ran 8 tests at once on any machine, and now three for each four cores, if that is more. They mostly wait: 24 at once took 145 s on three cores, without the race detector |
| `TestANodeThatBeginsNoMoreReadsIsNotHealed` | The same body, in a process of its own. It failed once among 24, though all 16 reads had hung. By reading, a signal for another test's child restarts an `open`, which then finds the pack back in place |

## What is left

- `HEALED` waits 20 s for one core to read the whole index.
- At four times the catalogue, the Bloom filters outgrow the index's cache, and the outlines take 1.3 GB. That was not run.
