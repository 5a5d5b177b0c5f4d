# The leader at the city's size

## The problem
`bench/leader.sh` had never ended with 12,000 agents and 8,000 ladders. On three cores a repair took 76 s, and eight leaders were lost.
All runs here had seven cores for three nodes and all agents, on a machine whose other cores were full. Each figure is from one run.
The old code was not run on seven, so **it is not known how many of those eight losses the cores alone have cured.**

The floors: a loss takes 11 s to show, and 49 s if the leader dies just then. A first table is 7.8 GB through TLS at both ends, which with the orders is about 6 s of these cores.

## Each bottleneck in turn
| what the profile showed | change | before | after |
| --- | --- | --- | --- |
| The stand-in titles repeat one chunk, and the store opened its pack for each repeat | A run of equal chunks is looked up and held once | publishing took 526 s, holds 1.2 GB, and a purge stopped publishing for minutes | the whole set-up takes 90 s |
| 70 MB/s a node allows no less than 37 s | The rate rises while etcd's majority answers the node within 100 ms | | 37.1 s, of which 21 for the last 5% |
| Refused sites asked again together every 2 s, and the limiter's burst took six | Streams queue for their turn | 37.1 s | 14.4 and 10.6 s |
| An overtaken plan took half of the repair's cores, and the repair first joined the latest trips | The plan rests, or ends if it is of no use. An urgent repair goes by the traffic as it is | 9.1 s to plan | 2.2 and 2.6 s |
| A cut in a release's first step began a chain to that step | The step is dropped, and planned again | 17.8 s to plan | 7.0 s, beside the step's tables |
| A collection stood a node still for 0.5 s in every 6, with 20,000 agents | Half a megabyte of garbage for each stream | 72 guides shed a second, and their p99 46 ms | one in 43 s; 31 shed, and 31 ms. It costs 2.7 GB a node |
| Collections were a third of what one title costs the leader | The same | withdrawing 6.7 s, and publishing 5.6 | 4.2 and 5.9 s, so within the noise of one run |
| Each plan listed every chunk of 16 shares, only to tell operators a size | One walk through the table sizes them all | 0.6 s in the profile; publishing 5.9 s | 0.1 s; publishing 4.7 and withdrawing 4.2. The rest of that fall may be noise |

These were not measured alone: shares are encoded and decoded side by side, a band's lanes are summed in rows, and a survey is taken half as often.
Trips are joined, and prices worked out, outside the locks that summaries wait for. A cold leader has 10 s for each title's manifest, in place of 3 s for all.

## Options that were not built
- **A window of tables in flight,** in place of a rate. Real sites read at 20 Mbps, and the kernel takes a whole table at once, so it would measure nothing.
- **Planner threads at a low priority.** A collection must stop them too, and would wait for the kernel to run them.
- **Placements stored as differences.** Encoding one is 0.3 s of the leader's processor time. Summing the lanes is 1.5 s, and collections were 2.

## Wrong guesses
- I expected the heartbeats to be the load. They take 1.4 cores in all, agents included. Two thirds of the first run's time went to the store.
- I expected rarer collections to bring the status's p99 down. With 20,000 agents it was 2.0 s before and 2.5 s after, in the minutes when 2,000 `roadside credentials` commands shared the cores.
  No start failed in the first of those runs. In the second two did, and 7 requests for the status got a 503 while there was a leader. Neither lost its leader, or took a site for dead.

## Tests that changed
| test | change |
| --- | --- |
| `TestTablesSlowDownWhileTheLeadersPulseIsLate` | It compared two values of a formula that is gone. `TestTablesNearlyFillALinkAndNeverQueueBeforeThePulse` runs the rate against a link's queue, and bounds the pulse's delay |
| `TestATableGoesOutInTheSmallestFormThatItsSiteCanRead` | One argument less, and the same checks |
| `TestContactsBecomeJourneysWithoutTripOrClock` | It also checks that the ends of trips are forgotten |
| `steppedTown` | Its first half is a function of its own |
| `TestCluster`, the console's, the atlas's and four short ones | They run beside the others, unchanged. They took 131 s in turn |

## What is left
- A cut that displaces a full plan's first link, or a step that a command gave, still begins a chain. On these cores that would miss 20 s. A third of it is `weigh`, which orders the batches.
- One title still costs the leader 4 to 5 s. The plan itself is 2.2 s of that (`BenchmarkOneTitle`, on the whole city), and has no one cause: lanes 0.9 s, values 0.2, trimming 0.2, and a dozen parts of 0.1.
  Summing only the changed tracks' lanes for the new table would save 0.45 s, and was not built.
- The status waits for a read from etcd's majority, and for a new survey after each decision. Its p99 has been measured only beside agents that fill the same cores, and not traced.
- The rate of tables has met a full link only in a model.
- A guide costs 0.28 ms, half of it in `Share.Held`, waiting for memory. At that price 48,000 agents and their tablets need about 14 cores.
- The agents fetch no map of holders.

## With 48,000 agents
On a quiet machine the origin went through an activation, 1,000 revocations and its leader's death with no failed start ([the figures](../docs/performance/control-plane.md#with-tablets-and-consoles)).
The status misses its p99. Its slow answers came in bursts of a second or two, 30 to 38 s apart, which looks like the leader's garbage collector. I did not confirm that.
For 26 s after the death, 20 new connections were closed at once. That machine allows a node 12,500 connections, and four nodes then had the 48,000, so a full node is [the likely cause](bugs/streams-shut-operators-out.md).

### Before, on seven busy cores

| | target | 12,000 agents | 20,000, which fill the cores |
| --- | --- | --- | --- |
| starts that failed | 0 | 0 | **2** |
| sound sites taken for dead | 0 | 0 | 0 |
| the status on a new connection, p50 and p99 | 100 ms at p99 | 25 and **167 ms** | 118 and **2,470 ms** |
| guides a second when steady: answered, shed, and their p99 | | 2,993, 0 and 6 ms | 4,981, 31 and 31 ms |
| the leader is killed: another answers, and all are up | 5 and 30 s | 3.4 and 4.1 s | 3.8 and 15.3 s |
