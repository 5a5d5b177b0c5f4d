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
