# The seventh independent check

It followed [the first six](independent-check.md), after packs in a bucket, nodes that only serve, leases, stocks, embargoes and two new roles.
Its author wrote none of those. The recorder and the judge are Python, share no code with the product, and are not in this repository.

## What is promised

About 75 clauses come from earlier checks: the five promises, linearizable look-ups, the audit log, backups, revocations, repair and viewing time. These are new:

| promise | judged by |
| --- | --- |
| No acknowledged chunk is lost, in folders or in a bucket | Whole tracks are read throughout, before a later publish can mend them, and in the end from each node |
| A purge frees its chunks, and a bucket ends with the rest in packs | Each chunk names itself, and the stores' bytes are searched |
| A node that only serves gives no stale look-up | The same order of states as for a voting node |
| With leases, no view begins behind an acknowledged change or revocation, or behind that tablet's earlier start | Parked tablets begin views several times a second, while their access points are cut off |
| A stock has published bytes, and nothing that was never open | Its files are hashed every 15 s, and some are damaged under the players |
| With no pass, a tablet gets nothing of a closed title, and is denied no open one | New connections ask every kind of node for chunks, hashes and manifests |
| A monitor, a publisher, a tablet and a stranger get only what is tabled | 21 kinds of request each, and revocations of the new roles |

## Method

The shipped programs run with a network namespace each: three or five voting nodes, on folders or on SeaweedFS, with one or two that only serve.
A few titles get most of the traffic. Nodes are killed, stopped, paused, cut off (one way too), slowed, wiped, rolled back and damaged.
A proxy before the bucket holds the packer's next put or delete for up to 20 s. Meanwhile that node is killed, wiped or paused, and the title is purged and published again.

**It can fail.** Of 34 errors planted in a record, 33 were named, and one crashed the judge, which was then mended. A build that waits for no lease and retires no key
showed 40 stale starts and a lost chunk in 200 s.

| runs | requests | faults | checks |
| --- | --- | --- | --- |
| six on be947ecc | 265,513 | 309 | 986,805 |
| four with the first fixes | 168,358 | 240 | 617,534 |
| four aimed at the packer and at nodes that only serve | 168,710 | 46 | 582,937 |

None had a wrong byte, a lost chunk, a stale look-up or start, or a byte of a closed title.

## What it found

| finding | how | cause and fix |
| --- | --- | --- |
| **An access point offered a spare chunk that it did not hold**, against the second promise | A test of relays failed 12 times in 500, and 0 in 600 afterwards | A pull that was abandoned as it ended had its chunk picked for eviction, and then counted again. Whatever is evicted is now forgotten in the same step |
| **A node that only serves refused look-ups** while one voting node was cut off from its peers, for up to 18.6 s | The record | That node kept the watch alive and silent. It now ends one after 3 s with no majority. In five cuts of 14 s afterwards, no look-up failed, and none took over 1.5 s |
| **Loose chunks stayed in the bucket** after a node was killed while it packed | The record: 50 chunks | Their keys were retired, so the packer no longer saw them, and sweeps spared them. It now counts retired keys too |
| A slow answer brought an overtaken lease back into use | Reading | Two answers that overlap and differ now rule the lease out for that title |
| An access point's refusal of a look-up did not stop a start by lease | Reading | It is noted as a hello's is. A withdrawal or an embargo is a signed answer, and was never dropped |
| An untrusted neighbour took a turn at the disk before it was refused | Reading | The order is reversed |

Each has a test that failed without its fix. A lease's end with its key was right, and now has a test.

`test/outside` kept tablets' spools on the machine's disk, where a stalled sync would count against `TestLeases`'s 2 s. No run failed so. Its whole folder is now in memory, with the same limits and load.

## Where the judge was wrong

Nobody else has checked these corrections.

- Relays ended after 0.9 s beside a silent origin node, and I first blamed the test of the backhaul. The prober had said hello and sent no pings, so it counted as gone after 850 ms.
- It expected offers for a purged version's pass, a prompt verdict on a connection with no pass, a placement for an ended licence, a forecast on a purged title,
  chunks from a node that was rejoining, manifests for a publisher on the viewers' route, and success for both of two publishers at once.

## Seen and left

- A voting node once took 4.9 s to answer look-ups after a cut of 14 s. Release 04da27c once took 6.4 s. [That is explained](look-ups-after-a-partition.md).
- In one stretch of 30 s on a busy machine, a few reads from the bucket took over 6 s, and publishes 30 s. The cause was not shown. The proxy now records slow calls.
- A relay of a track that the access point has yet to learn waits 2 s for a silent origin node, where any other waits 0.5 s. [That is since fixed](bugs/unlearnt-track-waits-for-a-silent-node.md).
- A spare chunk may be evicted just after its offer, so the record can't judge those offers. That is why it missed the first finding.
