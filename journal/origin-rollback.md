# When a restarted origin node may vote

## The problem

[The first design](origin-disks.md) let two of three nodes start without the third if the second had heard the first
"to the end", and neither folder was a copy. A copy was told by a file's inode and change time. Both halves were wrong.

- `rsync -a --delete` leaves an unchanged file alone, so the old folder passed for the live one. So does any snapshot below the file system.
- A witness that stopped at the same moment as the snapshot agrees with it perfectly.

Stop all three and copy node 1. Let 1 and 2 acknowledge a title. Put node 1 back, and start 1 and 3. They called the title unknown.
The docs had named the snapshot as a limit. It is inside the fault budget, so it was a fault.

## What can't be done

Take two histories. In one, all three nodes lose power, and 1 and 3 come back. In the other, 3 stops, 1 is copied, 1 and 2 go on,
and 1 is put back. The disks of 1 and 3 are the same in both. A rule that serves in the first loses a title in the second.
A witness that never stopped is no better: it may have been cut off at the moment of the copy.

## The rule

A node starts once every other has answered, or a majority works without it.

That is not enough by itself, which I saw only while writing the argument down. Marks rise twice a second, so a snapshot from
the last half second has the right mark and lacks a write. All three then start, and the two that lack it can elect each other.
So the nodes read their Raft logs, and at most a minority may run with less than the newest until a majority has caught up.
Safety now rests on the logs alone. Marks only tell a node early that it should rejoin.

The same small rollback under a leader that stays makes etcd panic, since the leader remembers more than the node has.
The leader's report now carries what it remembers.

## What it costs

| with three nodes | before | now |
| --- | --- | --- |
| one restarts, the others are up | no outage | the same |
| all lose power, and all come back | served when two were back | waits for the last |
| one is down, and another restarts | an outage as long as the restart | **an outage until the first is back, is replaced by an empty one, or the operator gives `--trust-disk`** |
| one is destroyed, and the others lose power | 15 s | **the same outage** |
| one is down, and another is paused or cut off for a while | an outage for that while | the same |

An outage stops publishing, repair and new playbacks. Access points go on serving their copies. Five nodes can restart one while
another is down, but after a cut to all they also wait for all, since two rolled-back disks and one absent node can hide a write.

With all three back after 3 s, publishing resumed 4.1 to 5.8 s after the cut, six times. Before, its first acknowledgement came after
3.5 to 5.0 s in five rounds of six (`bench/origin-pause.sh`, 4 cores).

## Designs that would cost less

None was built. Each is judged on argument.

| design | what it wins | what it costs |
| --- | --- | --- |
| Record on both survivors that the third is out, and let it back only with the word of both | While it is out, every write is on both, so each is a full witness of the other. One down and then a restart is no outage. This is the common case, and the first that I would build | A second membership protocol beside Raft's, which must also hold back a node that was only cut off. If a survivor then dies, the node that is out can't take its place. No help when all stop at once |
| Have Raft drop the absent node, so that the two are the whole cluster | The same, with etcd's own means | Each absence ends in a full rejoin, and a restart that races the change must be told from a rollback across it |
| A fourth, small witness that stores only the end of the log, told before each acknowledgement | Any two nodes and the witness can start, even after a cut to all | Another machine to run, and a round trip and a sync in each write |
| A counter that can't be rolled back: a TPM's, or a conditional write to a bucket | A node can vouch for itself, so two of three always do | It must rise with each write to be exact, which a TPM is too slow for. A virtual one is rolled back with its machine |
| Five nodes | A restart while one is down. Works today | Two more copies of 27 TB |
| Acknowledge only on all three | Any one sound disk has everything | No publishing while any node is down |

## Snapshots with memory

Such a snapshot never restarts the process. The node left when a witness contradicted its mark, but a peer that had only been cut off since the
snapshot would form a majority with it.

| option | why not, or why |
| --- | --- |
| Treat every loss of a majority as a restart | A pause or partition of one node while another is down becomes a lasting outage |
| Watch for the wall clock to jump | Kept, but not enough: the jump comes only when a time service has noticed, and the vote may come first |
| The kernel's notice of a new VM generation | Not built. It would also cover a hypervisor that moves the steady clock forward, but needs a recent kernel and the hypervisor's help, and I had no way to raise one in a test |
| **Compare steady clocks with a peer before taking Raft's messages from it** | The dangerous peer is one that stayed running, so its clock has the time that the other lost. A stopped process loses none |

A comparison can't be kept for later, since a restored node also remembers having just made one. So each new stream has its own. My first version
had the peer cut the link with etcd's `CutPeer`, and mend it, many times a second. On a node that had rejoined, each mending started more goroutines, and etcd never stopped.

The tests move a node's clocks. No real machine was snapshotted. If every clock is moved forward, a restored machine and a paused one give their peer the same
messages, and only the first option is safe.

## The pause of 9 s after a power loss

Publishing had twice stopped again, for 9 s, just after it resumed. I first suspected etcd's request timeout of 7 s. But the pauses
were 6 s and 15 s, and 15 s is when Go first probes a quiet TCP connection. A machine that loses power closes nothing. A request
that had been sent whole waited for that probe, while others failed at once and went on, until the publisher had only the stuck ones left.

`bench/origin-pause.sh` showed it: in three rounds of six the last pause ended 15.0 s after the cut, twice after publishing had resumed.
With a probe every second, for operators' commands and between nodes, no round of six had a second pause. Access points keep the
default, since 12,000 of them would probe all day.
