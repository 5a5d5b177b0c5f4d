# Every device has a home

## The problem
After three voters had been restarted in turn, they sent 39, 0 and 0 Mbps, and viewers played half to nine tenths of the time ([the bug](bugs/rolling-restart-herds-devices.md)).
A client began at a random node, moved to the next in the list at each failure, and stayed. Only a home that only serves was gone back to.

## Options
Only the last was built, so the others have reasons and no figures.

| option | verdict |
| --- | --- |
| Fail over to a random node, and stay | The node that is restarted last is left with nobody |
| Send each call to a random node | Even for any number of devices, but each keeps a connection to every node, and handshakes are what the origin is short of |
| Nodes tell callers to move, by their load | It needs a measure of load that covers links, disks and processor, and damping. Even shares need neither |
| Go home after some time, with the next call | That was the rule for nodes that only serve. A home that has lost its power would hold a call up for 2 s at each try |
| **Ask the home's `/readyz` beside a call, and go back when it says yes** | No call waits, the connection is warm, and an idle tablet spends no cellular bytes |

A client's order of the other nodes is a ring by a hash of its number, so calls that fail together agree on the next. An access point's number is its index, so its pulls go where its stream does.
The absence used to double up to 5 minutes. It now doubles once, to 40 s at most, since an overload just before an upgrade would otherwise break the aim of a minute.

## Figures
With 600 clients and four nodes in virtual time, each node has its share to within a fifth 45 s after the last restart (`TestEachNodeHasItsShareAgainSoonAfterARollingRestart`).
With 36 real tablets and links of 40 Mbps, the voters sent 32, 37 and 39 Mbps from 30 to 70 s after it, and in a second run 39, 39 and 16. Tablets played 99 and 100% of the time.
The 16 misses the aim. It is what eight tablets play, which chance gives a node in about one run of ten, but their homes were not counted.

## What is left
- Tablets draw their homes, so shares are even only as far as chance makes them. Among three nodes, 36 tablets miss a fifth in about two runs of three, and 500 almost never.
- A node that is ready and fails its calls costs each of its devices one try about every 30 s.
- A client that comes back from a long idle time makes its first call at the node that it had moved to.
- Devices of release 6 still herd. Restart or upgrade them after the nodes.
