# An outside etcd needs a majority of origin nodes too

## The problem

Independent fault tests, by models, broke an origin with `--etcd` in nine ways. All but one had the same cause. With the embedded etcd, an answer from etcd shows that a majority of the nodes is there,
agrees on the history, and has working disks. Founding, look-ups, `/readyz` and the election all leaned on that. An outside etcd answers anybody, from whatever data it was started on.

## The choice

The client of an outside etcd now makes its answers mean the same. Every call already passed an interceptor, so the catalogue and the fleet needed no change. The rules are in `outside/majority.go`:

1. A write returns only once a majority has noted it in their marks.
2. A connection is used only once etcd is known to have all that any majority has noted. That takes a majority of nodes with marks, or a peer that has verified its own unbroken connection, or every node.
3. A call is made only if a majority has found etcd whole in the last 3 s.
4. An empty folder is of no majority until it has joined, which takes a majority without it.

Each node asks each node, itself too, for a report twice a second and after every write. The one that is asked reads etcd itself, holds that against its own mark, and writes its mark before it answers.
It answers only the process that it finds at the asker's address. The founding of a cluster on disks takes every node, by rule 2. A bucket shows by itself whether there was a cluster, so there a majority founds.

## Options that were weighed and not built

| option | why not |
| --- | --- |
| A check of the peers in each place: founding, `Ready`, `stand`, the folder | Four rules for one fact, and look-ups and commands would still go without |
| Rules 2 and 3 alone, with no wait after a write | For 3 s after its peers died, a node would acknowledge changes that only it had noted. The other two would then clear a snapshot that lacks them |
| The writer tells its peers the revision, which saves their reads | A node on a forked or foreign etcd could raise a sound node's mark beyond its own etcd, and stop it for good |
| A majority's report for each look-up | A read of a verified etcd is linearizable by itself. Only a new connection can lead to other data |
| The embedded rules for a start, with partners | They guard Raft's log against a rolled-back disk. Here that disk alone loses nothing, so they would turn each power cut with one dead node into an outage, for the sake of the first limit below |
| An etcd lease on each node's name | It can't say which of two machines is the right one. The address in `--peers` can |

## A wrong guess

I kept "this era has served" as a flag for as long as a client of etcd lasts, since a new era ends the client. It doesn't for an empty folder, which has no mark to compare. Two empty nodes then waited for good after a salvage.
An existing test found it, and the flag is now the era's number.

## Cost

`BenchmarkOutsideEtcd` has three nodes and one etcd in a process, on four cores of a shared machine. These are three runs of each, in turn, in ms:

| | c202f09c | now |
| --- | --- | --- |
| a look-up | 0.72, 0.95, 0.71 | 0.59, 0.83, 0.66 |
| a command | 4.2, 4.4, 4.0 | 4.7, 4.2, 3.8 |

That is within the noise. On a network, each write takes one more round trip to a peer and one from there to etcd. An idle origin of three makes some 50 more reads of etcd a second, by arithmetic.

- One node of three no longer serves alone, with a bucket too. A node whose disk has hung for 5 s counts as down.
- A new cluster on disks waits for all its nodes, as the docs always said.
- There are two new routes between nodes. A node of c202f09c counts by its word that it has caught up. On real processes, an upgrade, a downgrade and an upgrade took a publish after each of their nine steps.
- The file `witness` has 24 more bytes, with the count of the catalogue's changes. Without it, a restore with `--bump-revision` could hide the changes since a node's last beat.

## Limits

This one [has since been closed](bugs/outside-etcd-goes-back-with-a-folder.md), at the price that the table above declines.

- If etcd and a node's folder go back together, a second node was away, and the node that knows better is down, two nodes clear the old data. The third stops them when it returns, if the snapshot has a beat of its folder, and [lacks its last one](bugs/short-run-leaves-no-beat.md).

## The tests on both kinds

`origintest.OnBothEtcds` runs one body on each kind. `TestProcessesUnderFaults` uses it, as do the tests of lost, moved, rolled-back and damaged disks, and `TestEachMixPublishesPlaysPurgesBacksUpAndRestores`.
To run everything twice would double the two longest packages, so that was done once, with every cluster put on an outside etcd: 149 tests of the origin and 132 of the fleet passed unchanged.
It showed [one bug](bugs/another-clusters-node-counts-a-copy.md). These can't share a body:

| tests | why |
| --- | --- |
| `damage_test.go`, `member_faults_test.go`, `rollback_test.go`, `founding_test.go`, `TestDamagedMetadataIsFetchedAnew`, `TestARollbackThatNoMarkShowsUnderALeaderThatStays` | They damage or put back the files of the embedded etcd, or cut its links. `wentback_test.go` and `majority_test.go` do so to an outside one |
| `pair_test.go`, `vote_test.go`, `streams_linux_test.go`, `stop_linux_test.go`, `TestTwoOfThreeWaitForTheThirdOrItsReplacement`, those of `--trust-disk` | There are no partners, votes or streams of Raft |
| Those of a full disk | It stops only an embedded etcd. `outside_test.go` has the quota |
| Those of a salvage, and `TestBeyondTheBudgetItStopsUntilSalvaged` | `salvage --etcd` is another procedure, which `folder_test.go` and the fleet's `saves_test.go` follow |
| `TestAnIsolatedNodeGivesNoStaleAnswer`, `TestANodeWhoseMirrorStandsStillRefusesWhomItsPeersRevoke`, `TestANodeWithoutAMajorityNamesThoseThatAreAway` | They want a refusal at once. For up to 3 s a node that has lost only its peers gives the current answer |

Most tests of a restore could, but don't empty etcd first. The test of the mixes and two of backups do.

A real etcd with TLS, client certificates and a user who has only `roadside/` was tried once: publish, play, a serving node, a restart of etcd, purge, backup, salvage and restore all worked.
