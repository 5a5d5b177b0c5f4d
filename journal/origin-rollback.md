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

## The second rule, and its two losses

A node started once every other had answered, or a majority worked without it. Marks rise twice a second, so a snapshot from the last
half second has the right mark and lacks a write. So the nodes also read their Raft logs, and took turns: at most a minority ran with less
than the newest. Around that grew an order of starting, with exceptions for full disks and for nodes that kept failing. It was tested with 34 chosen views and 2,000 random orders.

- **Four kills at the start lost a title.** The node counted as suspect and stood aside, and it had the only newest log.
- **One disk from before a restore stopped all three.** Its marks were higher, so it called the two sound disks rolled back, and they wrote that down.
  The advice was to salvage "a node that is left", which was the old one.

Both came from treating a hint as proof. Its table of costs had a third fault: with one node down, restarting another was an outage until an operator acted.

## The rule

The four invariants are at the top of `internal/origin/member/admit/report.go`. The change that removed most was to stop asking when a node may run, and
ask with whom it may talk. A node that may be behind starts at once, and exchanges Raft's messages only with nodes that are known to have everything. The order of starting, the count
of nodes ahead, and both exceptions are gone. The check sits where clocks were already compared, before etcd sees a peer's request.

| question | chosen | not chosen |
| --- | --- | --- |
| how to keep a stale majority from forming | limit each node's links | Turns. A node that got room on its disk could overtake one that had just decided to go before it, so they needed a claim and a second survey. Filtering votes by log needs etcd's streams decoded |
| what a crash loop means | Rejoin beside a working majority, and otherwise nothing. It counts only if the runtime wrote `crash.log` | Counting kills, which turns a sound disk into a lost one with no disk fault at all |
| how to tell clusters apart | a stamp that node 1 makes at the founding, which also goes into etcd's cluster ID | The catalogue's era: it is 1 in every new cluster, and is written only after etcd runs. It stands in for the stamp in older folders. A vote among the disks: two old ones would silently undo a restore |
| when "this disk is lost" is written down | after a majority has taken the node's place away | At once, which kept the two sound nodes stopped after the old disk was gone |

## One node down, and another restarts

Two survivors of three promise each other to send the third nothing, and each then commits a write. From then on each has all that the other has acknowledged.

| option | verdict |
| --- | --- |
| **a pair, kept in memory** | Built. A restarted node learns of its promise from its partner, so nothing is stored, and no rollback can bring a promise back |
| a pair on disk | It would also survive a cut to both. But `--trust-disk` must be able to break a pair, and a later rollback then revives it: the two old partners start, and lack what one of them acknowledged with the third |
| a pair with a lease | The third could take a dead partner's place after the lease. But only restarts shorter than the lease are free, and safety would rest on clocks |
| the same for three of five | Five already restart one while another is down. With three members, a promise can be read from one life of a node and broken by the next |
| have Raft drop the absent node | Each absence ends in a full rejoin |
| a fourth machine as witness, or a counter that can't be rolled back | Another machine and a sync in each write, or a TPM that is too slow |

Only the first was built. It has a price that no design of this kind avoids. If one partner fails before the third is back, the third can't take its place, even if it was only cut off:
to the other partner, "it restarted" and "it went on with the third, and was rolled back" would look the same. So a pair is made at once only if the third's port refuses
connections, or a node is told to stop. A silent third gets 10 s, so that short partitions that follow each other cost what they did.

Seconds from the second node's start until both are ready, three rounds of `bench/origin-restart.sh` on 4 cores:

| the third node is | then the second is | 1d9dda6 | now |
| --- | --- | --- | --- |
| killed | stopped at once | no service | 1.3 to 2.3 |
| killed | killed 5 s later | no service | 1.3 to 2.6 |
| silent | stopped at once | no service | 4.6 to 5.2 |
| silent | killed 15 s later | no service | 4.4 to 5.4 |

A cut to all still waits for all, as it must. With all three back after 3 s, publishing resumes 4.0 to 4.8 s after the cut, and did after 4.1 to 5.8 s under the second rule (six rounds of `bench/origin-pause.sh`).

## A partner fails as the third returns

Cut node 3 off for 14 s, and then node 2 in its place. 1d9dda6 could serve again within 3 s, and the pair did not until node 2 was back. No rule can have both that and a free restart:

- Node 2 is cut off. Nodes 1 and 3 acknowledge a title. Node 1's disk is put back to the moment of the cut, node 3 is cut off, and node 1 starts and meets node 2.
- Node 1 loses power at that same moment, starts as much later, and meets node 2.

Both are inside the budget, and nodes 1 and 2 have the same disks and memory in both. So a rule that lets the third take over after some seconds must wait for it after every unannounced stop that is longer.
With the takeover planted, the search loses a title in seven steps.

A second reader, a model that wrote none of this, checked the argument and found that it stands. It needs only that a stop and a cut-off look alike, and that nothing outside the disk survives a power cut.
`TestKnownIssueTheThirdCannotReplaceAPartner` shows what remains.

| way round | why not, or why |
| --- | --- |
| Node 2 takes a refused connection for node 1's death | A firewall that rejects looks the same. It would be one more hint taken for proof |
| A lease of 5 s | Each takeover costs 5 s, and no reboot is that short |
| A token in node 1's `/run`, removed before it turns to the third | It tells a killed process from a rollback, but not a power cut or a new container |
| Pair only with a third that refuses connections, or later than 10 s | A dead machine is silent, often for hours, and a crash in that time needs an operator. A partition mostly ends by itself |
| **Node 1 answers lookups alone** | Built. Its seal means that nothing is acknowledged without it, so passengers need not wait, and writes still do |

Only the last was built. I first thought that the node's database would do. But the partner may have acknowledged an entry that this node has only logged, so the node reads
the end of its log, and refuses the titles that it names. It asks the third each time, since a snapshot with memory brings the seal back too, and only a peer's clock shows that.
The seal also had to last: a node used to give it up on hearing the third, and now keeps it until the partner has heard that one too.

Ten such swaps each, 0 to 2 s apart, on real processes in network namespaces while a client published, both releases on the same 4 cores:

| | lookups within 10 s | after |
| --- | --- | --- |
| 1d9dda6 | 4 of 10. The rest probably waited on the streams that [the fifth check](independent-check.md#the-fifth-check) found | 1.1 to 3.0 s |
| now | 8 of 10. The other two cuts fell while the pair was being made, and being ended | 0 to 1.6 s |

Five of those eight had no majority, and each of their lookups took about 8 ms.
The fifth check's random faults, with such swaps added and no clock steps, found no breach in two runs: 93 faults, 1,737 acknowledged titles and 8,415 answered lookups.

## A second restore on a clock that is behind

One backup is restored twice, and the second cluster gets the earlier stamp. If a disk of the first then comes back, the disks are just as if the clock had been right, the restores
had come in the other order, and two old disks had come back. A vote would serve in the first case, and silently undo a restore in the second, which needs no wrong clock.
A note in the backup's folder would miss its copies, and a folder that is read-only. So the nodes stop and keep their files. Their advice used to call one cluster the later as a fact. It now names the nodes of each, and says that the order is the clock's.

## The search

Only the order of logs matters to the rule, so the model keeps each log as its rank. That makes the states finite with no limit on faults or titles.

| search (`-full`) | states |
| --- | --- |
| three nodes, every move, any witnesses of a rollback | 319,646 |
| three nodes, with anything between a decision and its act | 9,178,241 |
| five nodes, every move, one title | 3,894,924 |
| five nodes, two titles, with no trust, crash loop or new restore | 1,788,242 |

I had argued the new rule through before I wrote the search, and it still found four faults:

- A founder that had only pledged counted as lost beside an old disk, though its cluster had begun to run.
- With every node free to stamp a founding, a late pledge could outbid a cluster that had started. Now only node 1 stamps.
- A node that had made good a rollback kept its low mark, so a witness that came back later called a healed disk lost. The mark now jumps once the node has caught up.
- A node with `--trust-disk` that heard nobody forgot its promise to a partner that was only cut off, and a title was lost ten steps in. The flag now stands in for a minority at most.
  The short form misses this one.

Reading found two more. A founder rolled back to its pledge started on no one's word. And `salvage` dropped the entries that the node did not yet know to be committed,
which can include the last acknowledged title. Each bug of the earlier rules is planted in `planted_test.go`, and the short form catches all seven.

## Snapshots with memory

Such a snapshot never restarts the process. The node left when a witness contradicted its mark, but a peer that had only been cut off since the
snapshot would form a majority with it.

| option | why not, or why |
| --- | --- |
| Treat every loss of a majority as a restart | A pause or partition of one node while another is down becomes a lasting outage |
| Watch for the wall clock to jump | Kept, but not enough: the jump comes only when a time service has noticed, and the vote may come first |
| The kernel's notice of a new VM generation | It also covers a hypervisor that moves the steady clock forward. But Linux's driver has no file for the ID, and its event was added and then reverted. So `--vm-generation` names a file, which a guest agent or the like must change. It is read before each of Raft's streams. Tested only with a file that the test changes |
| **Compare steady clocks with a peer before taking Raft's messages from it** | The dangerous peer is one that stayed running, so its clock has the time that the other lost. A stopped process loses none |

A comparison can't be kept for later, since a restored node also remembers having just made one. So each new stream has its own. My first version
had the peer cut the link with etcd's `CutPeer`, and mend it, many times a second. On a node that had rejoined, each mending started more goroutines, and etcd never stopped.

The tests move a node's clocks. No real machine was snapshotted. If every clock is moved forward, a restored machine and a paused one give their peer the same
messages, and only the first option is safe.

No rule can close that gap and still carry on without a minority. Node 3 is cut off, nodes 1 and 2 acknowledge a title, node 1 is put back with its memory and its clocks moved forward, and node 2 is cut off in place of node 3.
Or node 1 is only paused for that time. Nodes 1 and 3 have the same disks, memory and clocks in both. In the second they must serve, and in the first that loses the title.
`TestKnownIssueAMachinePutBackWithItsMemoryLosesATitle` shows it in the search's model.

### Why the node that has the title does not commit it again

Node 2 still has the title when it returns. It could hold purges, and commit it again before it rejoins. That is not built, since it would turn a rare loss into wrong answers:

- Node 2 can't tell this case from its own damage or rollback. All it sees is a database that differs from a working majority's, and every rule above rests on the majority being right then. A flipped bit would be written into the sound nodes.
- The other two have gone on, and acknowledged changes of their own. They may have given the same version number to other bytes, or withdrawn the title, or set an embargo. The two histories have no order, so to commit node 2's entry can undo a later acknowledged change, and put a withdrawn film back on offer.
- That leaves names of which the majority has no entry at all. It is safe for those only while the catalogue keeps every purged name for good, which it can't do for years. After that, any old disk would bring purged films back.
- A hold on purges has no safe end. It keeps films that must be deleted, on the word of the node whose database has just failed its check.

So the title must be published again. The node keeps its old database in `etcd.replaced/`, and [sets the title's chunks aside](bugs/survivor-sweeps-a-forked-title.md) under another name.

## The pause of 9 s after a power loss

Publishing had twice stopped again, for 9 s, just after it resumed. I first suspected etcd's request timeout of 7 s. But the pauses
were 6 s and 15 s, and 15 s is when Go first probes a quiet TCP connection. A machine that loses power closes nothing. A request
that had been sent whole waited for that probe, while others failed at once and went on, until the publisher had only the stuck ones left.

`bench/origin-pause.sh` showed it: in three rounds of six the last pause ended 15.0 s after the cut, twice after publishing had resumed.
With a probe every second, for operators' commands and between nodes, no round of six had a second pause. Access points keep the
default, since 12,000 of them would probe all day.

## The rules as they stand

A disk that was rolled back looks just like one that was switched off at that moment. So a node never
takes its own disk's word. It starts etcd once it knows of a node that has every acknowledged write, and until it has caught up it
exchanges Raft's messages with such nodes alone.

| it knows, because | the nodes that have everything |
| --- | --- |
| a majority is at work without it, and has caught up since it asked; of five nodes, by a write | those |
| its partner has stayed running | the partner |
| every other node has answered, or it has `--trust-disk` and a majority has | those with the newest log |

**Partners.** While one node of three is down, the other two pair: they send it nothing until both have heard that it is back. Either can then
be restarted, or have its clock stepped, one at a time. They pair about a second after the third's port refuses connections, after 10 s of
silence, or when one of them is told to stop. That one first has the others try their disks, and waits up to 5 s for one that hangs. Beside a silent node the pair then takes up to 10 s, and the stop waits 20 s for it. Five nodes need no pair to restart one while another is down.

**The third can't take a partner's place,** whether that one is stopped or only cut off, until the pair has ended about a second after the third's return
([why](origin-rollback.md#a-partner-fails-as-the-third-returns)). Nothing is written meanwhile, so publishing, repair and operators' commands wait, and no node is ready.
But the partner that is left answers lookups, or the third does if its log is newer, so playbacks begin. It refuses only a title whose change was under way, the list of titles if any was, and a caller whose revocation was.
All are refused only if the failure came in the seconds in which the pair is made or ended, and the third has restarted and not caught up.

Twice a second, each node of a working majority raises a mark on its disk and tells the others. A node whose mark is below what
a peer remembers has been rolled back. So has one whose disk is from before the last restore, which is told by a stamp: node 1's clock at each founding, and later than the backup's.
Such a node keeps its files until a working majority has taken it back as a learner.

- A snapshot with memory that no clock or generation shows: one that is put back within 7 s, or by a hypervisor that also moves the steady clock
  forward, or beside a peer that has not heard the node since either of them started. The node rejoins as soon as it meets one that heard it later. Until then it can form a majority
  with one that has been cut off, but running, since the snapshot, vouch for a partner that restarts, or answer lookups for one that is away. Restoring the disk alone, and booting, is always safe.
- If every disk is empty, the nodes found a new cluster. Its status says `empty`, and names a problem as soon as one of the old access points calls. With `--s3` they refuse.
  A disk from before is not given up to it: its node stops, and says so.
- A backup that is restored a second time, where neither its folder, nor that of the keys, nor the bucket has the first restore's note, on a clock that is past the backup but behind the first restore's. Devices that knew the first then refuse its placements, and the status names the `--era` with which to restore a new backup.
  And a disk from between the two passes for the later one. The other nodes keep their files, stop at their next start, and name both clusters: empty that disk.
