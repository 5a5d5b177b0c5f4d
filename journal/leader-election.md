# Electing the fleet's leader

**The problem.** A new leader must be working within 5 s. Safety does not depend on the election:
every write compares the leader's key in the same transaction. The election only decides how long
the fleet goes without plans and repairs.

**First design: etcd's own election** (`concurrency.Election`, with the shortest lease that etcd
grants, 2 s). Commit dc8fa16 has it, with the script that timed it. The first kill that was tried
gave a new leader in 1.7 s, which looked like plenty. Sixteen kills in a row fell into two groups:

| design | kills | time to the next leader's first answer |
| --- | --- | --- |
| lease | 7 | 1.6 to 2.2 s |
| lease | 9 | 4.4 to 5.1 s |
| rewritten claim | 16 | 2.9 to 3.3 s |

Both are `control-plane.sh elections`, once each, on a 32-core x86-64 machine with a load average near 180.

The slow group fits the case in which the killed node was also etcd's leader, though the runs did
not record which node that was. etcd then holds its own election, and the winner renews every
lease, the dead node's too. The two waits add up, and no setting shortens them, since the lease is
already the shortest.

**Second design: a claim that is rewritten** (1157088). The leader puts the same value to one key
every 0.4 s. A node that sees the key stand still for 3 s, by its own clock, replaces it by
compare-and-swap. That wait runs at the same time as etcd's election, not after it.

It is slower than the lease's best case, costs 2.5 small writes a second, and is about 60 more lines of
our own. It was kept because its worst case is what the target is about. It also lets a node that
restarts take its own claim back at once.

**Considered, not built.**
- A wait of 2 s. An etcd election alone can stop the pulse for that long, so a healthy leader would
  often be replaced, and with it would go a plan in progress and up to an hour of measured traffic.
- Taking over when the leader stops answering summaries. Two nodes that can't reach each other, but
  both reach etcd through the third, would take the lead from each other for ever.

**A fault that the election does not cover.** The first test of a partition failed to end: a node
that was cut off from the other two still answered its access points, so they stayed with it, and
the leader took a third of the town for dead after 35 s. A node that has had no answer from a
leader for 8 s now ends its streams and refuses new ones.
