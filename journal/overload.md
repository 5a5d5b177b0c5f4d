# Keeping etcd alive under a flood

## The problem

With 1,000 access points filling on a starved machine, etcd lost its leader for over a minute. Clients
timed out, failed over and shook hands again, so the storm fed itself. etcd shares each node's process
and port with everything that anyone may ask for.

## Options

A limit on the rate was not built: the right rate depends on the machine, and on what else it runs.
Instead handshakes, reads and lookups each pass a gate that bounds how many are under way, and are shed
after 1.5 s in its queue. A handshake holds its turn only from the client's hello to the answer, so a
slow client holds none. Nodes have their own queue, told apart by how they spell the server's name.

`bench/origin-flood.sh`, three runs of each in mixed order, on a busy machine:

| | readiness checks that failed | the slowest, s | chunks served |
| --- | --- | --- | --- |
| no gates | 12 of 49, 16 of 69, 21 of 65 | 3.8 to 5.9 | 5,967 to 6,698 |
| gates (9adafa1) | 22 of 65, 23 of 61, 18 of 77 | 4.6 to 4.9 | 5,328 to 6,360 |
| gates, and a caller yields once it has its turn | 0 of 253, 0 of 269, 0 of 269 | 0.5 to 0.7 | 4,694 to 5,533 |

## The wrong guess

The gates passed their test, which fills them by hand, and did nothing for a real flood. A handshake,
or the hash of a cached chunk, never blocks and ends within one time slice. So no more are ever under
way than there are cores, and the crowd stands in Go's run queue, in front of the gate and of etcd.
When the holder of a turn yields, the others run as far as the gate and park there. That costs about
a fifth of the chunks served.

The yield was kept. The 1,000-process storm has not been run again with either form.

## Overload that feeds itself

Offered twice what they could do, three small nodes answered little over half of it. A guide that took over a second was cancelled,
which closes an HTTP/1.1 connection, so the next one began with a handshake. One that was refused was tried at both other nodes.
The load test had no tablets, so first it got some. With 3,000 agents and three nodes on two cores, 3,000 guides a second gave 1,161 answers
and 1,300 new connections a second, and a crowd of three times that, which also outran the load tool, got 39. Back at 750, two thirds still failed for a minute.

| option | verdict |
| --- | --- |
| HTTP/2 to the origin, where cancelling costs one frame | Not built. Pulls are paced by their connection's receive window, so it would be a second client beside the first |
| Guides as frames of the agent's stream | Not built then. It proved the best: see below |
| Shed only at the node | Not enough, by arithmetic. If a refusal costs a fifth of an answer, twice the load leaves three quarters of the answers |
| **Await a late answer for nobody, ask one node only, and drop three guides for each that is shed** (7cd55e2) | Kept. The node then sees a quarter of the excess. A rest of some seconds in place of a count would starve the access points in a jam |
| **Refuse at once when the queue is too long** (5286db9) | Kept, with the two corrections below |

The changes were measured together, not one by one. Three nodes on one core then kept 95% of their best at 2.2 times that, and in another run 81% at three times and half at four.
Since then [guides have moved to the stream](#guides-on-the-stream), and the last two options serve only an access point that has none.

Two things went wrong with refusing at once:

- A stream that is refused its turn to make an order answers without one and asks again. The gate's wait had been its only pause, so now it
  spun, and the origin collapsed at each new placement. We first blamed the busy machine. A profile had 55% in the streams' writes.
  Streams and handshakes wait out the whole queue again (2ff220c).
- At 48,000 agents, nodes with cores to spare shed a twentieth of their guides. We guessed that one pause made the pace look slow, and let only a queue
  that has stood refuse (7a06f2b). That was not the cause, or not all of it: read twice a second, the counters showed every refusal in a garbage
  collection, of 0.4 s every 6 s. An answer grew 85 kB of slices from nothing. With those reused (f578da4), one node answered 3,750 a second on 1.8 cores,
  while its neighbour on the same machine answered 2,000 on as many. Since each refusal costs three more guides, a tenth of all guides had been lost.

## At four times the city

The first run on separate machines had five nodes on three machines of 8 cores. To save connections, the tablets stood 160 together at 1,500 access points.

| phase | guides a second: answered, shed, failed | their p99 | starts a second: made, failed | cores: the leader, a follower | access points taken for dead |
| --- | --- | --- | --- | --- | --- |
| planning, for 16 minutes on 4 cores | 10,900, 1,000, 0 | 46 ms | 159, 0 | 5.9, 1.9 | 0 |
| the plan's table goes out, for about 70 s | 5,500, 4,800, 1,000 | 740 ms | 137, 32 | 3.1, 2.5 | 0, but the leader was lost for 3 s |
| steady | 10,800, 1,200, 0 | 38 ms | 158, 0 | 3.7, 2.1 | 0 |
| twice the tablets | **17,300**, 6,300, 1 | 190 ms | 315, 0 | 5.2, 2.6 | 0 |
| three times, which is twice its best | 10,200, 13,200, 3,100 | 900 ms | 297, 1 | 5.1, 2.8 | 155 |
| four times | 1,300, 17,600, 10,300 | 1.4 s | 132, 118 | 5.4, 2.7 | 332 |
| four nodes, after the leader is killed | 3,200, 5,100, 3,100 | 960 ms | 145, 2 | 2.1 to 3.4 | 202 |

The switch took 2.1 s at p99, and a new leader 3 s. The simulator's 17,000 guides a second are from this run. It also showed:

- A leader that planned on seven of eight cores, beside another node, took 609 sound access points for dead. On four, and alone on its machine, it took none in 16 minutes (1621435).
- The status stopped answering during a plan. Each call started a goroutine for each title, under one lock. Without those it still queued, since each call
  read the catalogue in its own turn. Callers now share a read (dcc03d5), which has not been run at that size.
- Sending every agent a new table cost the leader its majority for some seconds. Each node may send 200 MB a second, whatever its link, and copies the table twice for each
  stream. We did not find which of the two it was.
- **A node that is short of connections still feeds its own overload.** It closes an idle one to admit a newcomer, and the loser comes back with a handshake. A new stream
  is idle until its first request, so streams lose too, and their access points are taken for dead. Refusing newcomers would lock out streams for good, and a client can't tell a closed
  connection from one that a pull has taken. Guides on the agent's stream would need no second connection, and could be shed for the price of one frame.

## Guides on the stream

To see the collapse cheaply, one node on a virtual machine of 2 cores got 6,000 agents with tablets at each, from a second machine. Its profile at 12,000 guides
a second had 30% in handshakes and 8% in choosing whose connection to close, and 9% in answering. The network's tunnel took over half a core more.

| each row adds to the last | guides answered a second, of 1,500 | of 3,000 | of 6,000 | of 9,000 | failed a second | taken for dead |
| --- | --- | --- | --- | --- | --- | --- |
| a connection for guides | 104 | 206 | 8 | | 45 to 1,517 | 33, and 154 under more |
| questions as frames of the stream, and a share that access points pass on | 177 | 51 | 47 | | 685 to 1,071 | 0 |
| workers in place of the gate, and no HTTP chunks | 1,325 | 1,821 | 990 | 1,311 | 0 | 0 |
| each question names its share; cuts of a tenth at most; reused frames | (498) | 864 | 792 | 757 | 0 to 18 | 0 |

The first row followed the activation at once. In the second, and in the bracketed figure, the node was still sending every agent a list of 6,000 revocations, which came from enrolling them again.
So only the last two rows compare well. The throttle that was kept came after them.

- **The gate was the limit, and I had expected the network.** A turn begins with a yield, so under load each turn waits behind every heartbeat that is ready to run: about 150 turns a second.
  A worker that gets the processor empties the whole queue.
- **Refusing at the node is never cheap enough,** since the packets and the wake-ups cost more than the answer. Hence the share. Dropping three guides for each refusal did the same job,
  but multiplied the loss from a moment's pause by four.
- **A node can't see a full link, or sockets that it reads late,** so one answer in 32 asks for an echo.

The throttle was tuned on a model of a queue that the node can't see (`throttle_test.go`), and then on the machine.

| the rate that a troubled node asks for | in the model: share of the best at 1.2, 2 and 4 times capacity | on the machine |
| --- | --- | --- |
| what it answered, less up to a quarter by the lateness of echoes | 0.85, 0.70, 0.38 | |
| what the echoes show to have got through, less what drains the queue in 4 s | 1.00, 1.00, 1.00 | The third row. The share swung between 0.02 and 1: demand was reckoned by the newest share, not by the one under which a question had been sent |
| the same, but nine tenths of the last rate at least | 1.00, 1.00, 0.93 | The fourth row. Each garbage collection, every 9 s, cut the rate further than it grew back |
| **the recent peak of what got through, less the same** (43ad6ec) | 1.00, 1.00, 1.00 | [The figures](#overload) |

Those are for the minute after the first 15 s. In those 15, the kept one gives 0.71 at twice capacity and 0.17 at four times, while the first seconds' queue drains.

Three nodes on one core still fall to a third of their best for several seconds at a time, with a standing queue, mostly soon after an overload begins. I guessed that refusals keep them there,
and cut the rate by the refused share too. At 4,500 offered that gave 3,427 in one run and 1,364 in another, beside 2,184 and 2,464 without. The busy machine hid any gain, so it was not kept.
With a connection for guides, the same test answered 1,402 of 2,250, 1,352 of 3,375 and 1,755 of 4,500.

### What a guide costs

An answer for a ladder is 7.2 kB, so a gigabit link carries 17,000 a second, and one core makes about as many. Of that core, 57% finds the chunks that each access point on the way holds, and 28% encodes.
On the 2-core machine a guide took 0.4 ms of the node, with its part of the starts, and the tunnel half as much again. So the answer is the smaller part, and nothing is signed. Two runs of each:

| change | µs for a usual answer | under a new placement | verdict |
| --- | --- | --- | --- |
| none | 80, 73 | 391, 389 | |
| **keep each title's density** (c19a554) | 66, 71 | 271, 291 | Kept, for the seconds after an activation |
| and look up an access point once, if several ways pass it | 91, 103 | 254, 214 | Dropped |
| the density, and ways encoded by hand (c19a554, removed in 4632baf) | 62, 61 | 268, 254 | Dropped: the library checks such bytes again |

Sets as lists of chunks would be smaller, but tablets would have to ask for that form. It was not built.

## Who is dead

Silence counted against an access point even while a node was closing connections, or reading them late. A node now says when it is hard of hearing (553a5d7), and then nobody's silence counts.
It knows from the connections that it turns away, and from the living: before a starved node or link misses anyone for 7 s, it hears many a whole beat late. A probe of its own sockets would not have seen the link.
The price is that a power cut during such a fault is repaired up to 5 minutes later.

At first any closed connection counted against every silence, so one client could exact that price. Now a refusal counts only for the access points that it may have hit. These were weighed, and only the last was built:

| rule | verdict |
| --- | --- |
| a least number of refusals | One client can cause any number |
| a least number of addresses, alone | A fleet behind one NAT, or a few sites that are refused again and again, would be taken for dead |
| only connections with an access point's credential | A handshake is refused before it shows one |
| **the address, unless a request has shown another credential or none; and all addresses once 10 are refused in 7 s** | Desks tell the leader where each access point calls from, since it may be another node that refuses it |

In `TestSilenceProvesNothingWhileANodeIsHardOfHearing`, a loss beside one refused client, or one new one a second, is known within 8 s. A site that is itself refused still has 35 s from the last refusal.
Two cases can't be told apart, and remain. A stranger that is refused at a dead site's own address delays that site's repair. A site that comes back at a new address, and is refused while few others are, counts as down until it gets in.

## The status stalled the leader

The second run at four times the city held its load for 19 minutes. Half a minute after the plan became pending, every follower dropped its streams, and did so again every 100 s.
I first suspected a superseding job. The profile had the leader's lock held by `status` for 6.4 to 7.4 s of every 8. With a rollout to describe it takes about a tenth of a second,
and the ten processes of agents each asked once a second, gave up and asked again. Summaries queued behind them all, so the followers took themselves to be cut off.

Such reads now queue apart, and share their result (633ba22). Each return took over a minute, since agents without a stream posted their guides, and opened up to 11,000 connections a second.
They now wait a minute first (da04161). Neither change has been run at that size. Nobody was taken for dead throughout, and the leader kept its majority while tables went out at 40 MB a second, in place of 200.

## Memory

| what grew | mended by | before | after |
| --- | --- | --- | --- |
| The planner drew a sample of journeys for each band of each rung, and those of the same slack were equal | sharing them (fb8c6d3). The plan's size and expected miss are the same to the last digit | a heap of 10.0 GB for 12,000 access points | 3.6 GB |
| `load` sent each contact with its fields' names | 20 bytes for each | 5.6 GB in `load` and 4.0 at the origin, for 14 million contacts | 3.7 and 2.6 GB |
| The scorer kept 8 bytes for each chunk of each view, and each change of rung, to the end | tallying a view once it is over | 3.3 kB for each view, before the changes of rung | those of the views under way |

We expected the long simulation to leak. A ten-hour night of 1,000 access points had its peak in the first minute, while it planned, and three quarters of that was the samples.
The whole city has been run for only five hours of such a night since, and its peak went from 9.4 GB in the first hour to 12.7.

A limit for the collector alone would still leave a command to be killed without a word, so a watch ends it first. A leader must not end, and planning can't be
stopped, so it goes by an estimate beforehand.

## Against the first release

One run each of `bench/control-plane.sh all`, with 12,000 agents.

| | 33f0191 | f94269b |
| --- | --- | --- |
| from all 12,000 being up to an active placement | 114 s | 30 s |
| streams opened by then | 28,804 | 12,000 |
| switch, p99 | 0.21 to 0.26 s in four activations; the slowest agent took 3.45 s | 0.15 and 0.16 s |
| all three nodes restarted: all are up | 12.8 s | 12.8 s |

Most of that difference is in the load tool, whose agents each decoded the table, and took the origin's processors.

## Runs that have not been repeated since

### Agents

Three origin nodes and all the agents, with no tablets, on one otherwise idle 32-core machine, over loopback with TLS, at f94269b.
The origin holds 8,000 full-length titles, which the real planner places.

    mkdir run && cd run
    WATCH_S=50 ../bench/control-plane.sh all EVENING     # 12,000: the reference scenario

    roadside city big --aps 48000 --history 1200 --warmup 1 --scored 1
    WATCH_S=50 ../bench/control-plane.sh carry big       # 48,000

| | target for 12,000 | 12,000 | 48,000 |
| --- | --- | --- | --- |
| switch after an activation, p99: the first placement, and a superseding one | 2 s | 0.15 and 0.16 s | 1.17 s; no second within the run |
| cores, each follower | 2 | 0.50, 0.51 | 1.87, 1.87 |
| cores, the leader | 2 | 0.68 | 2.76 |
| resident memory, a follower and the leader | | 1.6 and 2.2 GB | 3.2 and 4.4 GB |
| streams lost up to and through the first plan | | 0 | 0 |
| `GET /v1/status`, p50 and p99 | 100 ms | 34 and 53 ms | 55 and 179 ms |
| `GET /v1/aps`, p50 and p99 | | 40 and 59 ms | 151 and 323 ms |
| the leader is killed and restarted: a leader answers, and all are up | 5 and 30 s | 2.0 and 2.5 s | not run |
| all three are killed and restarted: the same | 30 s for all | 3.0 and 12.8 s | 14.4 and 21.5 s |
| declared down in those restarts | 0 | 0 | 0 |

A switch time is that of the slowest process of agents. Cores are means over 30 s with no planning.
The two API times are of 100 requests each, on a new TLS connection, through a node that does not lead.

### Four times the city

48,000 agents, 8,000 titles of four rungs, and the guides and starts of 240,000 tablets, five at each access point. **The origin carries that load. An activation,
revocations, the loss of its leader and twice its capacity have not been shown at this size.**

Five nodes had a virtual machine each: the leader 8 cores and 32 GB, and the others 5 cores and 20 GB. Five more of 4 cores ran the agents. A process could have only
20,000 file descriptors there, and so 12,500 connections. The run was at 43ad6ec, less the last changes to publishing.

    roadside city big --aps 48000 --street --history 1200 --warmup 1 --scored 1
    setup big; agents FIRST 9600 5; place    # functions of bench/control-plane.sh

| phase | guides a second: answered, shed, failed | their p99 | starts a second: made, failed | taken for dead |
| --- | --- | --- | --- | --- |
| planning, for 19 minutes on 4 cores | 11,950, 40, 0 | 28 ms | 159, 0 | 0 |
| the plan's table goes out, for the first 30 s | 11,040, 400, 540 | 370 ms | 156, 0 | 0 |
| four minutes in which [reads of the status held up the leader](#the-status-stalled-the-leader), and up to 36,300 access points were reconnecting | 3,560, 1,890, 4,840 | 1.1 s | 55, 79 | 0 |

| while the leader plans | cores | cores of the machine's network | sent | most memory in the run |
| --- | --- | --- | --- | --- |
| the leader | 5.7 | 1.2 | 29 MB/s | 21.7 GB |
| each other node | 1.5 to 1.8 | 1.0 to 1.2 | 26 MB/s | 6.2 to 6.4 GB |

A p99 is that of the median second. Before the first placement an answer names no copies, so it is smaller and cheaper than a usual one.

### Overload

`CROWDS="30 45 60 80 120" bench/control-plane.sh tablets DIR`, on `roadside city DIR --aps 1500 --titles 300 --history 600 --warmup 1 --scored 1`, at 633ba22.
Three nodes share one core (`ORIGIN_PREFIX="taskset -c 0"`), and the agents have three. Starts grow with the guides. Each figure is for 20 s, on a machine that was otherwise busy.

| guides offered a second | 2,250 | 3,375 | 4,500 | 6,000 | 6,750 | 9,000 | 13,500 | 18,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| answered, in one run | 1,995 | | 2,184 | | 2,650 | **2,952** | 1,685 | 2,452 |
| in another | 2,183 | 3,273 | 2,464 | 3,262 | | **3,610** | | |

From 1.7 to 3 times its best, it kept 90 to 100% of that. **It kept only 68 and 74% at 4,500,** and 57 to 83% beyond four times.
No start failed up to 9,000. Neither run lost its leader or took an access point for dead. At the usual 375 guides a second, an activation and 1,000 revocations
cost under 1% of the guides. A killed leader was replaced in 3.4 and 3.7 s.

## When guides are shed

An access point passes guides up its stream. One that has had no stream for a minute, or none yet, posts them to any node. These rules hold at be947ec:

| when | then |
| --- | --- |
| for a second, a node refuses over 3% for lack of time | it asks for as many a second as have lately got through |
| for a second, a quarter of the round trips to its access points take over 0.2 s. It times one answer in 32 | the same, less what clears the queue in 4 s |
| neither | it asks for more, ever faster. It never asks for under 250 a second for each core |
| an access point has just lost its stream | it refuses guides until it has another, for up to a minute |
| a posted guide is shed, or fails at every node | the access point refuses its next three, if they come within 10 s. It asks no second node for one that was shed |
| a posted guide is late | the access point tells the tablet, and waits 5 s more, so that the connection is kept. With two such answers out, it refuses guides |

## A node's queues

| at an origin node | limit |
| --- | --- |
| TLS handshakes, and devices' requests | [as many as the processor gets through](turnstile.md) |
| objects being read and hashed for clients | 4 for each core, or 32 with `--s3` |
| lookups, enrolments and readiness checks waiting for etcd | 256 |
| renewals of credentials | 32 |
| searches for a chunk whose request names no track | 1 |
| uploads in memory | 512 MiB; further ones wait |

A handshake, read or lookup that waits 1.5 s for its turn is shed, with a failed handshake or a 503, and
its client tries the next node. Once a queue has stood for half of that wait, a request that would wait as long again is shed at once. `roadside_origin_shed_total` and `roadside_ap_shed_total` count all that is turned away.
