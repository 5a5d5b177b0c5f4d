# A thousand shipped sites

## The question for more machines

With a thousand real sites, do neighbours really carry the relays, so that the origin's links can be as thin as the simulator says?

One machine can't say. Its largest unscaled run has about 100 sites, where most chunks have one holder or none, and the origin sends most relays in the simulator too.
The runs of 1,000 and 12,000 sites had chunks of 12 kB and shaped sockets: no slow start, no loss, no thin uplink and no NAT. Those are just what a relay between two sites suffers from, since most need a new connection.

**The answer is no.** They carry a little over half of what the simulator gives them, and the origin sends half as much again. [The manual](../docs/performance/drills.md#a-thousand-shipped-sites) has the commands and the final figures.
The aims were a loss within 0.02 of the simulator's and an egress within 0.05. The evening misses both. The worst evening misses the first, and meets the second only because its origin could send no more.
No chunk was wrong in any run, and on the final programs every violation was on a stalled machine.

## How to run it

| option | verdict |
| --- | --- |
| The plain drill on several machines, with full chunks, and thin uplinks and NAT added to its shapers | Not built. Its round trips are sleeps above TCP, so there is no slow start, and a lost packet costs nothing |
| Emulated backhauls, and vehicles in the drill's process | Not built. It is a third kind of drill, and no less work |
| **The unscaled drill, with a trunk between machines** | Chosen. Each machine knows every host, and sends a far one's packets as UDP datagrams. A link's queue stays where it was: a backhaul's with its site, and a radio's with its mast |

A trunk over TCP would turn one lost segment into a stall of all links between two machines. With datagrams a loss is one more lost packet, and their numbers and times show how many were lost or late.

**What was real:** the three shipped programs, TLS, the kernel's TCP, chunks of 3 MB in five rungs, and every hash. **What was not:** links and radios were emulated, all disks were in memory, and processors were not held to a router's.
The catalogue had 8 titles and a disk 324 MB, so that all disks hold it 90 times, as in the real city. Tablets held 0.2 GB, and every view began in the first seconds. Districts' cellular was not limited.
The machines were virtual, and their hosts at times withheld over half of their time. The simulator had the same scenario, but charges no packet loss.

## The runs

Each pair is the drill's and then the simulator's. The large ones had 130 machines of 8 cores: 50 for vehicles, 64 for sites, 5 for voters and 11 for nodes that only serve.

| run | loss | egress | from neighbours | cellular | violations | late on the trunk | core-hours |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A rehearsal: the worst evening of 100 sites, on 12 machines | 0.537, 0.266 | 0.63, 0.53 | 6%, 19% | 0.22, 0.11 | 148 | 4.9% | 53 |
| The first evening, on c7f578ba with the trunk | 0.648, 0.331 | 0.22, 0.23 | 35%, 52% | 0.07, 0.05 | 559 | 9.7% | 246 |
| **The evening**, on the programs of ec5458b7 | 0.418, 0.331 | 0.33, 0.23 | 28%, 52% | 0.11, 0.05 | 0 | 2.8% | 220 |
| **The worst evening**, on ec5458b7 | 0.618, 0.348 | 0.31, 0.33 | 23%, 34% | 0.07, 0.06 | 14 | 8.7% | 263 |

The rehearsal sized the others. With its links, a site takes 0.15 to 0.2 of a core, 100 vehicles take 3, and the origin 4 for each Gbps. At 33 sites to a machine, 5 to 14% of the links' packets were late. At 16, 0.2% were.

### The first evening agreed on egress by accident

Its origin could send no more. I had counted on 16 nodes, and the five voters sent six sevenths of the bytes. Their machines manage about 1.5 Gbps through the trunk, and half of the packets for them came over 20 ms late.

| what it showed | done |
| --- | --- |
| Cold caches turned sites away during the first fill. A client goes on to the next node and stays, so all ended at voters | A client goes back to its serving node after 20 s, and less often if that fails again |
| Tablets heard of serving nodes only in a look-up over cellular, and sites answer most look-ups | The answer with a chunk names them too |
| The drill's uplinks had no limit until time 0. So the first plan could not keep relay copies off the thin ones, as the simulator's does | Thin uplinks hold from the start, and the plan waits until sites have measured them |
| With 130 machines, some machine is always stalled, so all 559 violations said so | Only the tablet's and the site's machines count. By that rule 171 had no excuse. Their waits came in steps of 250 ms, the mark of a fault in the tablet's watch that had just been mended |
| Sites time their uplinks against a voter. With those overloaded, 764 were taken for thin, of 488 | Open. An overloaded origin so loses neighbours when it needs them most. Four minutes later 529 were |

The next run had all of these changes and other work of the same hour, so **no change's gain is known by itself**. In it each voter sent 540 to 880 Mbps and each serving node 580 to 820, which only the first two explain.

### The evening

Sound sites measured their uplinks well: 28 of 512 were taken for thin. Neighbours' share stayed between 25 and 29% after the first minute, while the simulator's rose from 49 to 57%.

| the 370 sites whose backhauls the simulator fills, in the scored time | Mbps pulled | Mbps by radio | from neighbours |
| --- | --- | --- | --- |
| simulated | 18 | 61 | 49% |
| with no loss on the backhaul | 15.4 | 48 | 22% |
| losing 0.5% | 14.9 | 47 | 22% |
| losing 2% | 12.7 | 44 | 24% |
| on machines with under 1.5% of late packets | 15.1 | 48 | 22% |
| with over 4% | 12.6 | 39 | 23% |

So the asker's own packet loss and its machine's lateness cost rate, and do not explain the share. I had expected the thin uplinks' relay copies to be most of the gap. They were not: the share in the first run's calm minutes was 25 to 28% too.

Of the 0.10 more egress, about half is cellular, and half relays. I did not trace why tablets take twice the cellular. Nor do I know why the loss stays at 0.41 from the second scored minute on, while the simulator's falls from 0.37 to 0.23.

### The worst evening

The release took the voters over their machines' limit again. For five minutes each sent 1.1 to 2.1 Gbps, and 46 to 73% of the run's packets for them came late. A serving node that I looked at fell from 740 Mbps to under 100:
its misses waited at the voters, it shed reads, and its callers went to those same voters. They often lost their majority for a moment, and the leader gave up 403 sites in one round. Over 1% of the first minute's views never started, and the slowest 1% took 29 and 21 s in the next two.
The loss fell from 0.88 in the first scored minute to 0.45 in the last, where the simulator has 0.36. So most of its gap is an origin that was too small, which is a result too: **nodes that only serve don't relieve voters that are already full.**
The leader's death, at 360 s, does not stand out: that minute's slowest 1% of starts took 3.2 s.

All 14 violations were waits of 1.26 to 1.44 s within five seconds, by tablets on one machine, which was stalled for 1.5 s or more around each.

I did not run it again with larger voters. We had no larger machines, and no means for another run of this size.

## Why a pull goes to the origin

In the worst evening 63 sites ran a build that [logs each step of a search](thousand-sites.why.diff), and so did a simulation of all. These are shares of the bytes that were searched for, in the whole run, overload included.

| the origin was asked because | real | simulated |
| --- | --- | --- |
| no holder could be asked | 0.38 | 0.54 |
| no holder said yes in time | **0.21** | 0.06 |
| all had asked to be spared | **0.07** | 0.01 |
| all were thin | 0.015 | 0.003 |
| the backhaul was idle while others waited | 0.02 | 0.02 |

Of 19,900 rounds of asking, 57% got a yes, in 0.25 s on average. In 29% the patience ran out, mostly at 0.4 s, and in 14% all said no. **A third of the yeses were then refused,** since another site had been quicker.
The simulator books the uplink with the yes. A real holder promises nothing until the request comes, a round trip later, and the asker has by then dropped the other answers.

What I would try, in this order: let a yes hold the uplink for one round trip; fall back on a second yes of the same round; and charge both in the simulator. None is built.
I had suspected the rule for an idle backhaul, and slow relays that are given up. The first is as simulated, and the second ended 204 pulls.

## What went wrong

- The first rehearsal was lost to a set-up that took 80 s longer than I had allowed. Parts can now be told time 0 once all are ready. That also let the vehicles' machines start last.
- Two starts before it failed on a library that I had not copied, and on the drill's own reckoning of room.
- The simulator hung on my scenarios, and I left the rehearsal's machines idle for ten minutes while I waited for it. That led to [a bug](bugs/waiting-pull-wakes-the-scheduler.md).
- The rehearsal had one serving node for three voters, so it could not show that they carry nothing.
- The referee worked out the same figures from both final logs, but refused 445 and 668 rows or windows. Nearly all are pieces that beat their signal. I take those for a late reader's clock, and did not check. 37 are of a site that had lost power.
