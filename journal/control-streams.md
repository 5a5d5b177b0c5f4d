# One stream for each access point

**The problem.** An activation must reach 12,000 access points within 2 s, a death must be known
within 10 s, and all of it must fit in 0.5% of a 20 Mbps backhaul and two cores of each origin node.
The current figures are in [docs/performance/control-plane.md](../docs/performance/control-plane.md).

## The transport

Each agent keeps one HTTP/1.1 request open, with CBOR frames in both bodies. A WebSocket was the
first plan. It was dropped before it was written: a plain request passes through the same transport
wrappers, guards and error format as every other call, and needs no library. It had one trap. A Go
server that refuses a request first reads the rest of its body, which here never ends, unless the
request says `Connection: close`.

The leader never calls a node. Orders go leader → etcd → every node's watch → agent, and each node
makes its agents' orders from the placement blob. So a new leader has no connections to set up.

## The collapse at 12,000

The first run with 1,000 agents was uneventful. The first with 12,000 ran on a machine that other
work had overloaded, and killed all three nodes:

| seconds after the first placement was pending | connected, of one process's 6,000 agents |
| --- | --- |
| 0 | 6,000 |
| 9 | 4,545 |
| 11 | 736 |
| 58 | 0: every node had run out of its 20,000 file descriptors, and exited |

Agents fetched the new track table with an ordinary GET. That made 12,000 more TLS handshakes at
once. They timed out after 2 s and were tried again on the next node, while Go's transport went on
dialling the abandoned ones. Heartbeats starved, streams were given up, and those came back as more
handshakes.

1. **Tables now go down the stream** (29fec5e), at a bounded rate for each node. A new plan costs no
   handshake. The parent of that commit has the GET.
2. That was not enough. The next run, with the machine's load average near 900, never got its agents
   connected: retries every 1.5 s on average kept etcd from holding a leader, and nodes with no
   leader shed their streams. **The backoff went from 0.25–6 s to 2–12 s** (ebf3c2e), and is reset
   only by a stream that lasted. The price is a slower return after a whole origin's restart: 200 agents
   were all up 7 s after the leader, where 1,000 had taken 2 s.

The second change was not tried again under that overload. On a quiet machine 12,000 agents then ran
without a collapse.

## A switch that took 2 s

On the quiet machine, most activations reached 99% of the agents in 0.3 s, but two took 2.5 s, with
a median of 2.2 to 2.3 s. The first guesses were the planner taking every core, and a slow fsync in
etcd. Neither gives the same delay twice. The one of the two whose whole sequence was recorded followed a
placement that never became active, so it was a superseding one. Those inherit their
readiness, so the leader can activate one at once, before the other nodes have spent their 2 s decoding
and indexing it. The leader now waits, for at most 5 s, until each node that it hears from has loaded
such a placement (98a63cc). The rest switch no sooner; the leader's own third just no longer goes first. Two superseding
placements have since switched in 0.16 and 0.24 s.

Why a run with no faults superseded a placement at all is not settled. The nodes' shares of agents
had become uneven, so some had reconnected, likely while the planner took all the cores that they
shared with it. Or some waited for their table for longer than the 45 s that make a straggler. Tables
are now compressed, which shortens that wait.

The second guess is a real fault: 1,000 healthy access points that take their shares at eight a second
were superseded after 50 s (`TestAFleetThatQueuesForItsTablesIsNotSuperseded`). The straggler's clock now
stands still while others are still taking theirs (c6f493a). For the first, the planner now leaves
one core free.

## Two more storms, at 12,000 and 48,000

Timed at last, the switch took 0.2 s at p99. But the first placement took 114 s, the 12,000 agents opened 28,800
streams, and some were declared down. At 48,000 no placement became active in 340 s.

1. **The load tool.** Every agent decoded the same table of 8,000 titles, which took the whole machine: 3,650 s of processor
   time in a 270 s run. A real access point has a processor of its own for that. With one decoding for each process (c029f20), 12,000
   lost no stream. This very likely explains the superseding with no fault above.
2. **The origin.** 48,000 then got their placement, but only after opening 177,000 streams, and after repairs for access
   points that had never failed. Three in four agents left as the placement became pending. A node made its orders one at a
   time, under the desk's lock, and a stream that waited for its turn answered no heartbeat. The lock that had been added to protect
   the desk's summaries was silencing the streams. Orders are now made outside the lock, on half of the cores, and a
   stream that has waited a second answers without one.

| 48,000 agents, one run each | to an active placement | streams opened | switch, p99 |
| --- | --- | --- | --- |
| at first (3232123) | none in 340 s | not recorded | |
| one decoding for each process (15314a7) | 227 s | 177,073 | 1.1 to 2.5 s |
| orders side by side (f94269b) | 133 s, 107 of them planning | 48,000 | 1.2 s |

## What grows with the square of the fleet

| what | choice |
| --- | --- |
| the peer directory | Sending it to everyone is 144 million entries at 12,000. It is cut into pages of 256. The stream carries only each page's checksum, and an agent fetches a page when it needs a peer on it and the checksum has changed |
| revocations | The origin knows the one good serial of every enrolled name, about 50 bytes each. Access points get only the names that have had a credential ended, whole, and only when their version is older, so a reconnect costs nothing and a node that lags can't undo one. Later they got only the changes: see [revocations.md](revocations.md) |
| the bulletin | It is sent whole, and is most of the control traffic: 6.7 kB/s at 12,000, against 0.17 kB/s of reports. At 48,000 that would be 1% of a backhaul, so its rate is capped and it comes less often. Later it stopped going to access points at all: see [guide.md](guide.md) |

## A full downlink is not a dead node

With two of 24 downlinks shaped to 24 kbit/s, behind a queue of three packets, the status showed sites down during a release. In our runs they were
always the shaped ones. Their fills pushed the origin's answers out of the queue. After 4.5 s the agent closed a stream whose beats were still getting out,
and then had 4.5 s for each new handshake, on the same link. In two runs of 150 s, one site was down for 87 s on end, and the other run lost a site four times.

| option | verdict |
| --- | --- |
| Wait longer before leaving | Not built. An agent that can't reach one node would be declared down before it tried another |
| Wait longer on a link that is known to be slow | Not built. The first fill is what shows that it is slow |
| Keep two streams, until the new one answers | Not built. Contacts and views would have to be shared out between them |
| **Stay, and ask another node's `/readyz`. Move only if it answers** | Kept. The same two runs then lost one site for half a second, which starts no repair. We did not find what held its beats up |

## More figures of the control plane

Each agent of the load tests reports a contact every 4 s, as at peak. Each downloads every track table, but those of one process decode it only once.
A node sends tables at 40 MB/s, and at up to 100 MB/s for each core while etcd's majority answers it within 100 ms. Sites of 04da27c get no patches.
With 48,000 agents, five nodes on a machine each carried the steady load of 240,000 tablets: 11,950 guides and 159 starts a second.

These are from a virtual machine with 4 cores:

| what | result | method |
| --- | --- | --- |
| answers a second for ladders of four rungs, on one core and without the network | 14,600, and 3,600 under a new placement | `go test ./internal/model/guide -run x -bench . -city DIR`, on `roadside city DIR --aps 1000 --titles 8000 --street --history 600 --warmup 1 --scored 1` |
| bytes of a question, and of an answer | 330 and 7,200; 18,400 under a new placement | the same |
| from an activation until a tablet that stands still forecasts from it | 12 to 27 s in six activations. It asks every 30 s | `bench/new-placement.sh`: three origin nodes, three access points, a tablet and ffmpeg |

| `roadside sim`, 12,000 access points, plain form (eec1ac0) | evening | power cut | release |
| --- | --- | --- | --- |
| `control_load`, with a target of 0.01 | 0.0039 | 0.0035 | 0.0053 |

Most of it is the hashes of tracks that may be relayed, the answers to tablets' heartbeats, and guides. The divisor is the viewers' bytes, so the figure is higher where
filling goes on long after they stop: 0.015 for a ragged release on 300 points that scores only 40 minutes.
