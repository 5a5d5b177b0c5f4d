# Nodes that only serve

## The problem
[The drill of 3,000 points](worst-evening.md) kept three origin nodes a third busy, with 10,000 connections each. Five nodes is the most that vote, and they would not carry four times that.

## Options, by reasoning
| design | why not |
| --- | --- |
| A caching proxy | It must ask upstream whether each caller may have each chunk, or have a second copy of the embargo's rules. It takes no streams or guides |
| An etcd learner | Adding one changes the membership, which the checks for rolled-back disks take as fixed |
| etcd's gRPC port, opened to other nodes | That goes round the ledger, which checks each record for damage |
| **The same node, with another etcd client and another store** | Chosen. Three calls go to a voting node's own client: Range, Txn and Watch. No rule about titles, passes or revocations is written twice |

The invariant is the old one: a look-up follows a linearizable read of the catalogue's head. What is new is that two reads may come from two histories, after a restore.
So each answer has its era, and its revision may not be below one from before the request. Otherwise the node forgets everything. That is one place, `upstream.Metadata`.

A broken watch is not resumed. The mirrors read everything again, as after a compaction, which costs more and is already tested.

**Who goes where.** The leader lists the nodes whose summaries it hears, so nothing is written to etcd. A device hashes its number with each address, and takes the highest.
A new node then takes its share and moves nobody else.

## Figures
With 5 voting nodes and 13 that only serve, 12,000 real access points that knew only the five were spread 635 to 715 to a node at the first look, 100 s after they had started.

A tester who didn't write it made 132,061 look-ups through one, under 109 kills and pauses and 3,629 changes of titles. None was stale. With only that node killed or paused, none of 12,286 starts failed.

## What went wrong
- A live watch was taken for a sign of a majority, so a node with none took 6.5 s to refuse a look-up. A second reader found that.
- I gave the list a CBOR key that the news already had. The encoder then drops both fields, with no error. A unit test hung on it, and I started 105 machines before I had read why. That cost about 60 core-hours.
- With cold caches, and 12,000 sites filling with no limit, every node ran out of connections. The serving nodes then shed half of their reads, and the fleet filled at 0.3 GB a second. No real backhaul allows such a fill.

## Timings

| | |
| --- | --- |
| It keeps | the chunks that were last read, in `cache/`: 20 GB unless `--cache-gb` says otherwise. Each is checked at every read. [What is purged is dropped](bugs/purge-empties-a-serving-nodes-cache.md) |
| It asks a voting node | for what the cache lacks, and for each look-up whether its catalogue is current. So no look-up is stale. If that node fails, it asks the next within 1.5 s |
| With no majority of voting nodes | it serves views that have begun. After 3 s it refuses look-ups at once |

**Devices hear of it from the origin.** An equal share of the access points moves to it within about 10 s, and of the tablets at their next look-up over cellular. No other device moves.
It is listed, also in `roadside status`, until 10 s after it has stopped. A new leader takes 10 s to name new ones. Devices of 04da27c use it only if their `--origin` names it.

## Not done
- A serving node doesn't read a bucket itself, so each miss crosses a voting node.
- It keeps to one voting node, drawn at random, so misses are spread unevenly when there are few.
