# Starts without the origin, by lease

## The problem
Every view began with a signed look-up, so none could begin while the origin was away. In a street town with the origin down for five minutes, views in progress hardly stalled,
yet `viewing_loss` was 1.40 against 0.05: nearly all of it was passengers who never saw a picture. The first promise had to stand as written.

## The rule
**A change is acknowledged only once every lease that was granted without it has ended.**

A lease is read linearizably after its request, and runs from that request. So any lease that lacks a change was asked for before the commit, and ends within a term of it.
A node therefore waits one term on its own steady clock, from whenever it sees the commit. `lease.Horizon` keeps that time, `acknowledging` in the origin holds the answer, and `lessee.cover` is a tablet's only way from a lease to a view.

Only the rows in bold below were built. The others were ruled out on paper.

| who knows when leases end | why not |
| --- | --- |
| A record of each grant in etcd | 240 writes a second, to learn what is nearly always true in a city: somebody has just renewed |
| The leader grants, and a new one waits a term | A second path beside look-ups, which any node answers, even a lone partner |
| An end time in the change's row | It would be read on another node's wall clock |
| **Each node times what its mirror takes in** | No write and no leader. The price is that a node which has just started, or read all records again, waits a term for every title [but a new one](bugs/new-title-waits-for-leases-after-a-start.md) |

## A restore
A backup may be from before leases were switched on, so nothing in it bounds the term.

| option | why not |
| --- | --- |
| Go by the backup's term | A stale start, if the term was raised after the backup |
| Wait the longest possible term after any restore | Twelve hours for those who never used leases |
| Access points hand the old term back, as they do revocations | The one that is cut off has the tablets that matter |
| **`--longest-lease` on each node** | A restore doesn't roll flags back. It is also the proof of an upgrade, and an earlier release won't start with it. It costs the operator a second setting |

## A batch
A night's 1,500 titles can't wait a term each. An answer can instead say how long it has to wait, and the client sleeps once, on its own clock. That needs no connection, so the origin may fail meanwhile.
A client that doesn't ask for that is held, so old ones stay right: with a term of 45 s, `publish` of 04da27c and curl each took 45.5 s, and its `withdraw` gave up after 20 s with an error. Four titles in one batch took 45.7 s.

I first held only commands' answers. But a publisher also takes a claim's "published already" for an acknowledgement, and so it does an entry that another publisher has just made as it would have.
Both now carry the wait.

## What a tablet holds

| option | for 8,000 titles | why not |
| --- | --- | --- |
| A signed pass for each title | 1.7 MB, and again each day | The size |
| One list as a blob, named by its hash | 0.8 MB for each change | 47 GB a change, for the fleet |
| That list in 256 pages | 8 kB and 3 kB for each change | 5 MB a night for each tablet, and a page can be replaced before it is fetched |
| **A Merkle root, with the changes in the same answer** | 783 kB once, then 98 bytes a title | |

A node finds the changes from its rows' revisions and dates, in 33 µs, and keeps nothing of any tablet. They need not be right: a tablet whose root then differs asks for the whole.
An entry with its proof is a pass, so no server's rule on embargoes changed. The tree is the one that placements had.
My first changes named each closed title, which would have told every tablet the name of an embargoed one. They now have a hash of the name.

A renewal took 0.2 ms of two shared cores, which ran three nodes and the clients (`BenchmarkRenewals`). That is 5,100 a second, and a city needs 240.

## Manifests

| option | why not |
| --- | --- |
| As chunks that the planner places | A new stored form for every title, and the cost with leases off too |
| All of them on each tablet | 1.4 GB of its 2 |
| Only the cache of what tablets have asked for | It is lost at a restart, and nobody can find it |
| **Beside each first chunk** | The map of holders finds them unchanged |

## Results
`roadside city town --aps N --titles 40 --chunks 300 --chunk-bytes 12000 --disk-share 0.1 --warmup 120 --scored 300 --street`, with all origin nodes down for the five scored minutes.

| run | N | lease | never started | start: median, p99 | `viewing_loss` | violations |
| --- | --- | --- | --- | --- | --- | --- |
| simulated | 100 | off | 99.8% | | 1.399 | 0 |
| simulated | 100 | 15m | 0 | 0.87 s, 3.6 | 0.158 | 0 |
| simulated | 50 | off | 100% | | 1.424 | 0 |
| simulated | 50 | 15m | 0 | 0.87 s, 5.4 | 0.168 | 0 |
| drill, first build | 50 | 15m | 0 | 0.88 s, 5.1 | 0.177 | 10 |
| drill, as shipped | 50 | 15m | 0 | 0.91 s, 4.1 | 0.167 | 0 |

Both drills had two cores of a shared machine. The first one's ten violations were verdicts of 1.3 to 1.9 s at two access points, all in one second, five seconds after 250 tablets had joined at once.
The origin was still up, and the machine's load was about 200, against 70 in the second run. I take that for the cause, but did not show it: the tablets' first leases and lists fall in those seconds too.

A drill's tablets share their decoded manifests, which would have hidden whether any travels. So a start by lease doesn't use those.

`TestLeases` in test/outside has tablets start two titles ten times a second, while those are republished and withdrawn under a term of 3 s. With `-step-clocks -for 120s -longest-fault 6s -seed 2`,
3,666 starts were answered under 81 faults and 77 changes, and none was stale. The steps are of 20 minutes either way, at origin nodes, access points and tablets. 35 starts went by a lease behind a change that was yet to be acknowledged.
With the wait taken out of the origin, the test finds a stale start. With no lease, tablets started 0.06 to 0.43 s after the origin's first answer, in four runs.

## Tests that changed
The lists of routes and roles have the new ones. The test of late commands also sets the term, the allowance and a setting, so that each late command has something to undo.
The tablet's mock access point can offer leases. In test/outside, opening a title and acting on all nodes became functions of their own. No assertion changed.

## A tablet's lease, and its costs

- The lease repeats the tablet's nonce, so no access point can replay one. It runs from the request, on `CLOCK_BOOTTIME`, which counts sleep and is never set. It is not saved, so it ends at a restart.
- It signs the root of a Merkle tree over the [open](../docs/security.md#embargoes) titles, each with its version, manifest, tracks and the end of its licence. That catalogue comes whole once, is kept in the spool, and then follows the changes.
- The origin's answer brings the access point any revocations that it lacks, so no lease is passed on to a tablet that was revoked before it asked.
- A title that opens after a lease was granted is not in it. The list on the passenger's page is the last that the tablet has fetched.

While leases are on, an access point keeps the manifest and the card of each open title whose first chunk it holds, in any track. Playlists and init sections are in the manifest, and an outline is only for cellular.
Other access points find them by the map of holders. They are fetched as chunks are filled, within 6 s of a new track table and otherwise after each third of the term.

| with 8,000 titles of four tracks | |
| --- | --- |
| a tablet's first catalogue, and each changed title | 783 kB, and 98 bytes |
| renewals of 60,000 tablets and 12,000 access points, at 15 minutes | 240 a second, each one read of etcd and one signature, as a look-up is |
| the first renewal after a change | 10 ms at a node, and 7 ms at a tablet |

`go test -bench . ./internal/model/lease` gives these.

## What is left
- No lease has run on a device that really slept: the test moves the clock. Nor has the path run with a city's 8,000 manifests at an access point.
- A mark in etcd of what has settled would spare the wait after a node's start.
- Each start by lease first waits 0.5 s for the origin. A tablet that has just seen it fail need not.
- Access points fetch manifests from the origin alone: up to 1.4 GB each when leases are switched on.

## The read after a commit
Each answer first read the catalogue through a majority, even with leases off. So a node that lost its majority just after a commit could no longer acknowledge it. Its own etcd has applied the commit by then, and it now reads that.
