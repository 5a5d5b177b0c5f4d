# An origin node that has forgotten

## The problem

Raft assumes that a voter keeps what it has synced. The fault budget allows a minority of disks to be
empty or rolled back, and etcd does not notice either. The worst case: nodes 1 and 2 acknowledge a
title, node 1 is rolled back, and it meets node 3, which never knew. They are a majority.
`TestAForgetfulNodeDoesNotVoteWithAStaleOne` stages this. With the check taken out, it failed in 3 runs
of 3: the two nodes answered lookups without the title.

## Options

Only the last was built. The others were dropped on argument.

| option | why not |
| --- | --- |
| count boots, and have peers remember the count | misses a snapshot taken during the same run |
| rejoin as a learner after every restart | safe with no evidence at all. But each restart shrinks the voters to two, and one lost disk just then, which is within the budget, ends the cluster |
| after a loss of majority, always wait for every node | exact. But with one node away, one restart is an outage, and "two of three are back" never serves |
| **marks, witnesses and a seal** | chosen |

Each node raises a mark twice a second while it has a majority, and its peers remember it. A file's
inode and change time tell a folder from any copy of it. A node waits for absent peers, unless those
present heard it to the end and no folder is a copy. The rule is the pure function `view.decide`.

With three nodes, no rule can both serve with one node absent and catch every rollback: "the third is
down" and "the third knows more" look the same. What is left open is a snapshot below the file
system, restored while every later witness is absent. That lost a title, and [the rule was replaced](origin-rollback.md).

Founding takes two steps (pledge, then start). With one, a slow founder could not tell "the others
have begun" from "my disk was wiped".

etcd's peer traffic is mounted on the node's own port, and it has no client port. One address for
each node keeps `--peers` the whole configuration, and one role check guards everything.

## What the fault runs found

`TestProcessesUnderFaults` kills, pauses, wipes and rolls back real processes while four titles are
republished without a pause.

- **Healing was too slow.** It took one version at a time: two round trips and four syncs each. Four
  of six seeds failed, on a heavily loaded machine, because a node was not healed in 90 s. It now heals
  128 versions together (5a01355).
- **"Healed" was hardly ever true during a release**, since the newest title had always just arrived.
  A node now gets a second to reach the titles that there were when it was asked (1ede69a).

With both changes, the five seeds that had not passed did, at the same limits.

A test of enrolment found that a node a moment behind refused, as revoked, a credential that another
had just issued. It now catches up before it refuses (a57ec10).

etcd's database has no checksums. Ours on each record did not cover the control plane's records, so
nodes also compare a hash of the whole database, and the odd one out rejoins (c4a44fd).

Under a storm of 12,000 reconnecting agents, all three nodes ran out of file descriptors, took the failed
look at their own folders for a wipe, and exited. That check now opens nothing, and a server closes new
connections while its descriptors are nearly used up. `TestNodesOutlastALackOfDescriptors` takes every
descriptor for 2 s. A storm of 48,000 agents later opened 57,000 to 62,000 streams on each node, and none exited.

## A disk that another program fills

In 30 minutes of random faults, origin nodes exited 39 times on a full disk. etcd answers a failed
write with a fatal log call in one of its own goroutines, so there is no error to catch.

| option | verdict |
| --- | --- |
| hook the fatal call, and park that goroutine | not built: etcd could then never be closed, and keeps its file locks, so only a new process would recover |
| a reserve file alone | not enough: whatever filled the disk takes the reserve too, the moment that it is freed. The tests do just that |
| **a reserve, blocks ahead for the database, and a clean stop before the disk is full** | built (0cec52c) |

The log already had its segments allocated. The database grows as a sparse file, so it now has 8 MiB
allocated past its end. That covers the 100 ms between two looks at the disk. The snapshot file is
not covered, which leaves a window of 100 ms about once an hour.

A node with etcd stopped has no catalogue, but bytes that match their hash are right without one, so it
serves those. It must not answer 404, which clients take as final. One more trap: a start that failed for
lack of descriptors counted as a damaged disk, and cost a rejoin. It now waits and tries again.

## The thresholds of a full disk

| free disk | what the node does |
| --- | --- |
| under 128 MiB | refuses uploads with "the disk is full". Publishing goes on while a majority has room. What it can't store is not `MISSING`, but keeps it from `HEALED`. Purging needs no free space |
| under 64 MiB | stores no new placement either |
| under 12 MiB, since another program has filled it | deletes its 32 MiB file `reserve`, logs an error, and goes on voting and answering lookups |
| under 2 MiB, or a write of etcd's finds no room, as under a quota | stops its etcd, and so counts as down. It still serves chunks, manifests and placements, to callers that it [can show not to be revoked](../docs/security.md#a-node-with-a-full-disk), and a tablet must show its [pass](../docs/security.md#embargoes). Writes get 507, other reads 503, and `/readyz` names the cause |
| 28 MiB again | starts its etcd, and catches up. From 128 MiB it makes a new reserve |

A node also starts on a full disk, in the same states. It looks at the disk ten times a second, and
etcd's log and database have their blocks ahead of time. If its snapshot or the next file of its log can't be written, the node stops etcd until a trial shows room.
