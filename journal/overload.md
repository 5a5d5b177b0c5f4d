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
| Guides as frames of the agent's stream | Not built, and probably the best: see below |
| Shed only at the node | Not enough, by arithmetic. If a refusal costs a fifth of an answer, twice the load leaves three quarters of the answers |
| **Await a late answer for nobody, ask one node only, and drop three guides for each that is shed** (7cd55e2) | Kept. The node then sees a quarter of the excess. A rest of some seconds in place of a count would starve the access points in a jam |
| **Refuse at once when the queue is too long** (5286db9) | Kept, with the two corrections below |

The changes were measured together, not one by one. [The figures](../docs/performance/control-plane.md#overload) are in the docs.

Two things went wrong with refusing at once:

- A stream that is refused its turn to make an order answers without one and asks again. The gate's wait had been its only pause, so now it
  spun, and the origin collapsed at each new placement. We first blamed the busy machine. A profile had 55% in the streams' writes.
  Streams and handshakes wait out the whole queue again (2ff220c).
- At 48,000 agents, nodes with cores to spare shed a twentieth of their guides. We guessed that one pause made the pace look slow, and let only a queue
  that has stood refuse (7a06f2b). That was not the cause, or not all of it: read twice a second, the counters showed every refusal in a garbage
  collection, of 0.4 s every 6 s. An answer grew 85 kB of slices from nothing. With those reused (f578da4), one node answered 3,750 a second on 1.8 cores,
  while its neighbour on the same machine answered 2,000 on as many. Since each refusal costs three more guides, a tenth of all guides had been lost.

## At four times the city

What separate machines showed, beside [the figures](../docs/performance/control-plane.md#four-times-the-city):

- A leader that planned on seven of eight cores, beside another node, took 609 sound access points for dead. On four, and alone on its machine, it took none in 16 minutes (1621435).
- The status stopped answering during a plan. Each call started a goroutine for each title, under one lock. Without those it still queued, since each call
  read the catalogue in its own turn. Callers now share a read (dcc03d5), which has not been run at that size.
- Sending every agent a new table cost the leader its majority for some seconds. Each node may send 200 MB a second, whatever its link, and copies the table twice for each
  stream. We did not find which of the two it was.
- **A node that is short of connections still feeds its own overload.** It closes an idle one to admit a newcomer, and the loser comes back with a handshake. A new stream
  is idle until its first request, so streams lose too, and their access points are taken for dead. Refusing newcomers would lock out streams for good, and a client can't tell a closed
  connection from one that a pull has taken. Guides on the agent's stream would need no second connection, and could be shed for the price of one frame.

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
