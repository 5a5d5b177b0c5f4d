# The independent check

## The problem

`roadside check` judges what the daemons say of themselves, and was written with them. The drill runs
the daemons inside wrappers, not by their commands. A mistake that both share would pass. So the
promises were checked again by someone who wrote none of the product, from the documents alone, with a
recorder and a judge that share no code with `internal/history`, `internal/check` or the drill.
[docs/promises.md](../docs/promises.md#the-check-from-outside) says how to run it.

## What is promised, and how it was checked

| promise | source | checked by |
| --- | --- | --- |
| Every byte served is the published one | design 1 | Access points', origin nodes' and tablets' bytes, ranges too, against what the publisher wrote. Every third tablet has no cellular |
| A playback stays on its version; a new one gets the newest, or an error | promises, tablet | Each playlist names its edition. Openings are held against acknowledged changes |
| An offered chunk is held | design 2 | Asking for it at once. A refusal counts unless a switch came between, or bits were flipped |
| An offer or placed chunk names one placement, and is within it | design 3, protocol | Against the signed placement of that number |
| Every required copy is verified before activation, and the old placement serves until then | design 3, rollout | An undamaged access point must offer its whole share, under any number |
| Numbers don't fork or go back; one that is behind gives no placed copies | rollout, protocol | Digests, signatures and bases of all records seen; hellos with and without a record |
| A rollout ends; withdrawn and replaced titles leave the disks | rollout, origin | Status after the faults, and a census of all offers |
| A verdict within 100 ms at p99, with a reason; silence given up within 1 s | design 4, protocol | Timed requests, in bursts and with relays |
| A player gets an answer in 8 s, a chunk or an error in 30 s, and the fallback in time | tablet | Timed requests to real tablets, whose gateway changes every 1 to 6 s |
| Placed copies are served with the origin gone | access-point | The same requests, while all three nodes are down |
| An acknowledged title is never lost; only a purge deletes | design 5, origin | Reads throughout, and in the end from each node with the others paused |
| Look-ups are linearizable; a rolled-back node does not answer from the past | origin | Each node is asked by itself, from both sides of a partition |
| A minority's loss stops nothing; nodes heal by themselves | origin | Publishes must succeed then, and no daemon may exit |
| Repair restores the targets, and "done" is true | design 5, operations | 5% are taken away, and the offers counted |
| Roles, one-time tokens, revocation | security | Commands with the wrong, a used or a revoked credential |

Not checked here: that a tablet's own number never goes back (it is inside TLS), lost unsynced writes,
backup and restore, five nodes, S3, an outside etcd, retiring, `--single-switch`, request limits, and a
rogue access point. The README promises nothing beyond these.

The faults are kills, pauses, partitions (one-way too), wipes, rollbacks, flipped bits and full disks,
on origin nodes and access points, and kills of all three nodes at once. An origin disk is damaged only
when all are healed.

## What it found

No run had a wrong byte, a dishonest offer, a mixed placement or a lost title. Runs of 8 to 30 access
points found these, and each fix has a test:

| finding | cause | fixed in |
| --- | --- | --- |
| **Late verdicts** (promise 4): up to 0.35 s from an access point with a processor to spare | A request that got its turn at once sent its headers only with its first piece. If a more urgent one then took the radio, the verdict waited behind it. The access point still answered pings, so `roadside check` saw no silence | f942f72 |
| **An origin node exited** with a sound disk, as it started during an election | Its first read of etcd was not tried again | c9bdd5c |
| **A rollout stood still for 60 s** with no fault in force, until two access points were superseded | Chunks of uneven size. The planner counts true sizes and the holder counted means, so it refused fills that fitted. This cause is from reading the code | c6f493a |
| **"Settled", in green, while copies were short** of their targets: in the grace period, and in a shortfall too | The headline looked only at `settled` | 01b5710, a02351a |

Seen and left:
- An origin node that starts on a full disk exits, and names the cause. Its unit starts it again.
- With 120 access points and the origin on about one core, the leader changed or stood down several
  times a minute. A leader gives up after 3 s without a write, and etcd got too little of the processor
  for one. It made slow progress in between. That run was stopped, and not judged. Longer limits would
  break the 5 s for a new leader, so they were left. Origin nodes have since learned to shed load.

## A thousand processes

Commit **27f7672**, with the command in docs/promises.md, on a 32-core x86-64 machine that had little else
to do: 3 origin nodes, 1,000 access points with 64 chunks of about 12 kB each, 24 tablets, and 5 minutes
of faults. One run, and **no breach**.

| | |
| --- | --- |
| faults | 1,459 on access points; 38 on single origin nodes; 3 kills of all nodes; then 50 access points lost |
| acknowledged | 127 publishes, 21 withdrawals, 11 purges; 13 placements were seen active |
| chunks compared | 58,570 from access points, 29,888 from tablets (9,064 without cellular), 19,191 from origin nodes |
| offers | 27,739, and 35,699 requests for an offered chunk from an undamaged disk |
| verdicts with under 10 ms of starvation | 60,243: median 1.6 ms, p99 81 ms, most 96 ms. A relay may wait 80 ms for its track |
| all 89,043 verdicts, as measured | median 2.3 ms, **p99 374 ms**, most 1.2 s. Filling at times took the whole machine |

**Repair of the 5% cut ended in a shortfall**, and said so: 440 of 62,175 target copies. They were of 18
chunks whose targets were 903 or more of the 950 access points, and each kept over 95% of its target. The
few access points that lacked them had room for only 6 of the 440. These disks hold 7% of the catalogue,
nine times a real one's part, but "enough for 6%" has this exception, which docs/promises.md now states.
So a repair that is called done was counted only in the smaller runs.

Repair and superseding changed after that commit. **6a4c704** was checked on 60 access points (seed 6,
100 s of faults), with no breach: repair of 5% was done with every target on offer, and the p99 of all
verdicts, as measured, was 46 ms.

The thousand-process run was repeated, with the same command and seed, at **294d33c**, after the last change to any code. It had no breach,
in 30,352 played and 56,423 directly served chunks, 129 publishes and 13 placements. Repair again ended in a reported shortfall, of 312
copies beside 62,139 on offer. The p99 of verdicts was 410 ms as measured, and 82 ms among those with under 10 ms of starvation.

## Can it fail?

Every clean record is doctored in 15 ways, and each must break its clause. That tests the judge. To test
the recorder, the five bugs of `planted_drill_test.go` were built into the binary, in two runs:

| bug | result |
| --- | --- |
| nearly ready is taken for ready | caught: required copies not on offer |
| a share is offered whether held or not | caught |
| withdrawing purges | caught, by look-ups and by reads |
| a tablet spoils its buffer | Missed at first. The tablet's second check refused the bytes, so nothing played, and no clause minded. "Every tablet plays something" was added, and catches it in that record |
| a tablet waits 4 s for a silent access point | Missed. Pauses lasted at most 3 s, and the machine was so busy that the allowance for starvation covered them |

That allowance is the weak part. It adds up all of a process's threads, so it errs toward passing. The
late verdicts were there in every run, and showed only once the machine's load fell.

One clause was narrowed after it failed. An access point that had waited 6 s for a processor cut a
request without a reason, as it may when it takes the tablet for gone. Reasons are now required only
with under 1 s of starvation.

## Tests that their authors changed

Read in the first check, with reruns where noted. [The second](#the-second-check) says what has been restored.

| test | change | as strict? |
| --- | --- | --- |
| `TestReport` | 900 scored seconds for 110 | Yes. All three upgrades won on six other seeds, by 3 points or more |
| the drill's disk audit | no longer repairs first | Stricter: it could not fail before |
| the access point's stand-in origin | follows the protocol | Yes |
| faultsim's node resigns after an unanswered commit | as the daemon does | Yes |
| `TestASlowAccessPointIsLetOffAndMadeGood` | judges the superseding placement | Yes: the same 1.5 s, and the same assertions |
| faultsim's disk refuses a fill over its quota | it failed the run | No, but the real store does so. Nothing there now notices a plan that overfills a disk, unless the run fails to settle |
| `TestPowerCut` | fills equal the placements' bytes, and not the lost ones | No: nothing bounds them from below. It follows from the extra copies |
| the checker's targets | from `Placement.Target` | No: it now trusts the planner's own figure, and so does this check |
| `TestPowerReturns` | 1/4 of the lost bytes for 1/5, after a failure | Not at first, and it failed again, at 26.4% (bdf5bf3). Since 220f7f3 the fills must equal the lost early copies within 1%, which is tighter. The share itself is still looser |
| faultsim's test for having settled | allows unplaced titles after a rollback | Looser only there, as docs/rollout.md says |
| the shaper ends a held-back body at a hang-up (9af8e5d) | after 2 violations | Yes: only during silence, and only once the tablet has closed the connection. This check has no shaper, and agrees |
| silence is timed by the connection (9b104db) | it was timed by the request | No. It matches docs/protocol.md, but can't see a late verdict, and the same commit made the one above. This check times each verdict |
| the planner's repair tests | evenness 1.35 for 1.2; a 15% cut may leave 90% missing, not 70%; the split by budget is judged by time | No. They were loosened after failing, and later tightened in part. 1.35 is above the 1.25 aimed for, and the split was 4.2 at bdf5bf3, outside its old 2 to 4 |
| a release within a point of a fresh plan | 1.25 points, and 1 only after a further re-plan | No |
| `TestARolloutEndsUnderSteadyFailures`, `TestAnyHistoryEndsAtRest` | 8 seeds for 20, and 15 for 25 | Fewer cases. The first passed on all 20 |

## The second check

It was repeated after the first release (33f0191), again by someone who wrote none of the changes.

### What became stricter

| new promise | the old check | now |
| --- | --- | --- |
| An origin node stays up on a full disk, and serves | excused an exit after any damage | Only flipped bits excuse one. A second kind of fault takes each block that comes free, so the reserve goes too. Half of the full nodes are restarted, and each must serve a title while full |
| A 5% cut is repaired | accepted a reported shortfall, and took the planner's targets | A shortfall fails. A census before the cut gives each early chunk's count, and the total less the extra copies |
| An admitted request is kept, or promptly withdrawn | asked only that it end within 1 s of its deadline | A placed copy comes in time unless a switch drops it. A withdrawal comes within 0.25 s of the deadline. Away from faults, 95% of relays are kept |
| Revocations reach tablets, and outlast a restart | nothing | A thief with a revoked credential counts requests. It must hear from a new tablet, and nothing once that has met an access point that restarted with the origin paused |
| Stored data opens whole; a mixed fleet works | nothing | `TestUpgrade` |

The first release's binary fails the clauses on revocations. It did not happen to exit on a full disk in its runs, so that clause
has only a doctored record to show that it can fail.

### What it found

| finding | cause | fixed in |
| --- | --- | --- |
| **A repair that never ends**, and holds up every release (promise 5; in the first release too). Seen for 5 minutes, in a run of the old binary | Nobody can fill a purged version. With over half of the access points stuck, the leader planned the same repair again every 45 s. The cause is from the code; the fault simulation, given a purge, then stood still for two hours on today's code | 0e921dd |
| **A late withdrawal**: 0.36 s after the deadline, on a relay whose backhaul was cut. Within the 1 s that was promised | The scheduler could sleep for 0.5 s just before a request became hopeless | 82cef2a |

Three failures were the check's own, and it was corrected:
- It killed an access point as soon as that showed a new list of revocations, and the list had not reached the disk. It now stops it cleanly.
- It first asked that every relay away from faults be kept. But it also asks for purged versions, which are admitted if their hashes are
  cached, and the old binary loses a relay now and then. Purged versions are now left out. The 95% allows for a starved origin at a thousand processes, and was set before that run.
- It held a tablet to its views while it restarted it for an upgrade.

### A thousand processes again

Commit **334404d**, after both fixes, with the command in docs/promises.md and seed 2, on a 32-core x86-64 machine with one
low-priority job beside it. One run, and **no breach**. No daemon exited, and all 22 doctored records failed.

| | |
| --- | --- |
| faults | 1,521 on access points; 43 on single origin nodes, 6 of them full disks; 3 kills of all nodes; then 50 access points lost |
| acknowledged | 126 publishes, 12 withdrawals, 21 purges; 14 placements were seen active |
| chunks compared | 62,903 from access points, 37,594 from tablets (12,354 without cellular), 18,519 from origin nodes |
| offers | 37,136, and 39,141 requests for an offered chunk from an undamaged disk |
| repair of the 5% cut | **Done, with no shortfall.** All 60,978 copies that were due from before the cut were on offer |
| admitted, with under 100 ms of starvation | 32,516 placed copies came in time, or were dropped by a switch. All 1,019 relays away from faults were kept. All 1,288 withdrawals came within 0.25 s of their deadlines |
| verdicts with under 10 ms of starvation | 69,835: median 1.8 ms, p99 61 ms, most 73 ms |
| all 100,543 verdicts, as measured | median 2.3 ms, **p99 193 ms**, most 0.99 s. So the 100 ms holds here only with starvation taken off |

### The upgrade

33f0191 built towns of 8 and 40 access points, with history, republished and withdrawn titles, and a repair pending. The origin was killed, and the access
points stopped or killed. They were then upgraded under load: origin nodes one at a time, most tablets, half of the access points, a release and a 5% cut, and the rest.
Every disk offered what it had, the pending repair ended, and all titles read back and played. The mixed fleet's repair reached every target, with
shares of format 2 beside format 1 (9 of 40), and an old tablet played on. The smaller town's folders are now a test, in which today's binary opens them directly.

### The tests that changed since the first release

| test | as strict? |
| --- | --- |
| From the list above: bulk evenness, the split by budget, a release within a point, 20 and 25 seeds, overfilled disks, settling after a rollback, the checker's targets | Restored. The split for four lost access points had been dropped meanwhile, and is back |
| silence timed by the connection | Made good: `check` times each verdict, and has a planted bug for it |
| the 15% cut | As first written without extra copies. With them it counted against all lost copies, a larger number. The first bound, 70% of those below target, is back (69%). The 10% case stays out |
| the helper `repaired` | It had come to allow any number of placements that only make room. Now one |
| `TestLittleMovesWhilePowerMayReturn` | It was loosened after failing, from one placement to three, and needs all three. That is the bound that the first release had for this stage. It now also asks that the first bring 95% (96%), and all together exactly the missing bytes |
| `TestPowerCut`, early chunks in 600 s | **Looser**, since the product changed: most of this town's early copies now wait for the grace period. A run without one now keeps the plain 600 s |
| `TestPowerReturns` | A twentieth for a quarter. Equality with the lost early copies is gone with the behaviour |
| `TestNewerFormatsAndForeignTablesAreRefused` | It no longer showed that version 2 of a placement or table is refused. Restored |
| two tests of fill's floor, whose viewers bid 0.1 for 1 | **Looser**, since the product changed: bulk fill now keeps only 1.5% against high bids. The test of openings now runs with its old bid too, and asks for that |
| the backhaul's estimate | Stricter: 4 s to recover for 25, and no promise above the real rate. It reads at the configured pace, as the daemon now does |
| the serving benchmark's client | It reads as a tablet does, and nginx gets the same. The figure rose by the client, not the server, and its page gives both |
| `TestARunCanStartWhereAReleaseEnded`, the release's origin share (a fifth for a quarter), the rest | New, stricter, or only rearranged |

## The third check

It followed the work on rollbacks, damage, tablets' credentials and repair since 286abc0, again by someone who wrote none of it.
Random faults had found none of the earlier losses, so it began by reading the code for corners.

### What it found

| finding | cause | fix |
| --- | --- | --- |
| **One flipped bit stopped the origin for good** (promise 5: one damaged disk is within the budget). Both aimed flips did it | A node that is far behind is sent the leader's database file, as it is. The leader audits itself only every 10 s. In between, the damage reached a second disk, and the one sound node was no majority | The receiver has the sender audit itself once the file has come, and drops it otherwise. The comparison's own call would not do: it needs a majority, which may need that file |
| **A restarted access point served a revoked tablet**, with the origin paused | Its disk was full when the list came. It held the list in memory, so the origin never sent it again, and nothing retried the write | Each message from the origin retries it, and the word on an open catalogue too |

Seen and left:
- An etcd that has just taken a database refuses its own proposals as "too many requests" until the next entry comes. With no writer, a learner
  stood still for over a minute. A real leader writes twice a second, so the tests that send a database now do so too.
- With the origin's link saturated by viewers, the simulator's fills from the origin all but stop: 0.16% of that link, where
  `TestViewersAndFillingShareTheOriginsLink` first asked for 10%. They resume when the viewers go.

Two failures were the check's own. A test flipped its bit while a compaction was still moving pages, and crashed bbolt. And the doctored relays were
put on access point 0, where a seed that had flipped its bits excused them.

### What is new in the check

- A rollback in place, whole or in part, or flipped bits, on one of the only two nodes that have a title. The other comes back last.
- A tablet is enrolled and revoked. Every node must refuse it, and so must access points that restart with the origin paused.
- After SIGTERM, a daemon must exit with status 0 within 10 s.

Seeds 101 and 102, with both fixes, on 4 cores: 20 access points and 150 s of faults each, and no breach. Beside them, by hand: retiring and bringing back
access points under a hold, with the origin restarted; and a release with two unreadable disks, two throttled sites and a dead one. Both ended with their copies on offer.
Three origins also lost power three times each in mid-publish, with unsynced writes dropped: none of 1,428 acknowledged titles was lost, and no node had to rejoin.

### The tests that changed since 286abc0

| test | as strict? |
| --- | --- |
| `TestTwoOfThreeComeBack`, `TestDecide` | Reversed, by the documented rule for starting. Each changed row now waits where it started |
| `TestAForgetfulNodeDoesNotVoteWithAStaleOne` | Stricter: nine rollbacks for two. `--trust-disk` is only in its set-up |
| `TestAimedDamageToARunningNode` | Yes. Before the added write, etcd answered from memory, with the right record. The wait keeps the flip on its target |
| `TestUpgrade` | It killed nodes after SIGTERM had failed once. SIGTERM is back, and passed six times of six. The likely cause, from the code: a stopping tablet answers an open request with an error, which the judge held against the origin. It no longer does |
| `TestConnectionsAreShedWhenDescriptorsRunShort` | Gone with its mechanism. The tests of the limits ask for more: a bound, and room for a newcomer |
| `TestPowerCut` | Stricter: 600 s with no grace period taken off |
| `TestPowerReturns`, `TestLittleMovesWhilePowerMayReturn` | Looser, as documented: early chunks no longer wait. The bytes must now equal the missing early copies |
| `TestViewersAndFillingShareTheOriginsLink` | **Looser**: 4% for 10%, with a sixteenth of the viewers. The first workload fails, as above. Its bounds on the total are stricter |
| `TestRelaysOnlyWhatTheRoadAheadLacks` | **Looser**: it was given a route. Without one, the tablet relays four chunks for one. That case is back, and asks that the other three bid under a third as much |
| `TestZeroFilledChunkFileIsFoundAtStart` | It also zeroed the stamp. The chunk alone is back |
| `TestUnevenChunksNeverOutgrowTheQuota` | Yes, but for the stamp's one block |
| `TestEveryURIIsFollowed` | Yes. Its package is now a valid one, and real AES-128 is in the tests of inspection |
| `TestPageShowsAWholeCity`, and the rest | Stricter, rearranged, or gone with what they tested |

## The fourth check

It followed ladders, the tablet's spool, guides and revocations after a restore, again by someone who wrote none of it.

### What it found

| finding | cause | fix |
| --- | --- | --- |
| **A 5% cut ended in a shortfall** of 2 early copies in 899 (promise 5), with room on every disk. Seed 201, at eaf53d7 | A purge had stalled a repair twice, so 16 sound access points were given up as stuck. They then filled a whole release, but repair asks nothing of such ones for 4 minutes. Only the other four got copies. In the fault simulation, early chunks then take 131 s for 28 s | 420f04f: the penalty now ends on evidence ([silence-and-stalls.md](silence-and-stalls.md)) |
| **A restarted tablet played another title** at a view's URL (promise 1), once in about 198,000 chunks | Another view's file had been copied over that view's. It was whole, and its hash did not cover its name | 834fc62 |
| A test of the tablet had failed since cb94f65 | A start must now fit twice over, and the test's link was too slow for that | 3e08075: 0.32 Mbps for 0.2, and the same assertion |

Seen and left:
- **With ample cellular, a ladder loses more than its largest rung alone**: 0.150 against 0.102 on the simulator tests' street, though it has no stall against 2.4%.
  Before 8a369b6 it was 0.107 against 0.106.
- An access point that was enrolled after the backup does not hand its revocations to the restored origin. If it is their only witness, it alone refuses those credentials.

### What was run

By hand, as a client, with one origin node:
- Four runs of 150 s played a ladder's mixed variant through republishes, kills and pauses, with 143 restarts of the tablet. Its spool was flipped, cut short,
  partly deleted, overwritten or rolled back. The run with the fix had no wrong chunk in 124,306.
- Ladders with their own init sections, and with their own keys, crossed a republish and several kills. Each decoded frame was one of the first version's.
- Revocations from three eras came together, whichever witness returned first, and outlasted restarts. Credentials that were enrolled again kept working.
- 2,500 asks for a guide with odd values got an answer or a 400. With the origin paused, the 503 took 1 s.

At **eaf53d7**, on 4 cores: seeds 201 and 202, with 20 access points, 6 tablets and 120 s of faults. Seed 202 had no breach, and 201 only the one above. The upgrade from
286abc0 had none, and the demo played. 10,000 fault schedules had no violation, and all settled.

### The tests that changed since the third check

| test | as strict? |
| --- | --- |
| `TestALadderTradesStallsForPicture` | **No.** Its margin over the peer was dropped, and restored. But its street was given less cellular, and the first street fails it, as above. That street is back, with the bounds on stall and on the peer |
| `TestCellularThatFallsCostsPictureAndNoStall`, and the test of the fallback's timing | Yes, as documented: a tablet that is alone reads 60 s ahead, so it steps down later, and has no fallback to time |
| the players' run with a restart | Looser, as documented: mpv is left out, since it skips chunks while the tablet is down |
| an opening is excused while its tablet stops | Only while that tablet's own fault lasts. The 8 s and the version are still judged |
| doctored relays on no real access point | Yes: it only keeps the doctored record from being excused |
| `outrunLog` | Yes for a fleet, whose leader writes as often. A learner with no writer, which stands still, is no longer tested |
| `TestPlayers` of the demo | Yes for bytes. Its tours now play the largest rung as published, and a new test plays the mixed one |
| the saved revocations, the alerts, `TestUpgrade`, random tables, and the rest | Stricter, or only rearranged. The holder refuses format 3 for 2, which it now writes |

## The fifth check

It followed the origin's [new rule for starting](origin-rollback.md), again by someone who wrote none of it. It read the code for what the search leaves out.

### What is promised of the origin

| promise | source | checked by |
| --- | --- | --- |
| An acknowledged title outlasts any crashes, and a minority of lost or rolled-back disks | design 5, promises | Random faults, below. In the end each node alone gives every chunk |
| No lookup denies an acknowledged title, and no chunk has other bytes | design 1, origin | Each node is asked by itself throughout |
| A minority's absence stops nothing; with one node down, a restart or a clock step costs only itself | origin | 66 such restarts; partitions that follow each other |
| Nodes heal by themselves, and none exits; a mixed cluster works | origin, promises | After each round of faults; `TestUpgrade` |
| Each remedy ends in service, and no advice loses data | origin | `--trust-disk`, restore and salvage, by their documents |
| A machine that is put back with its memory compares clocks before it votes | origin | Reading, and the lives of real streams. No machine was snapshotted |
| Revocations outlast a restore, keys rotate without a pause, one placement is active, and a fault at the origin starts no repair | keys, rollout | Only by the existing tests |

### What it found

No fault in the four invariants. All three findings lie in what the model takes for granted.

| finding | cause | fix |
| --- | --- | --- |
| **A salvage lost the whole catalogue.** The nodes named origin3. Its unit started the salvaged folder as node 3, which joined an empty cluster. Moved to node 1, it was refused, and a second salvage replaced its catalogue with the empty one | In the model, the restored node is node 1 by definition | Node 1 founds nothing while another node holds a restore, and says where that belongs |
| **One old disk stopped a restored cluster** at its next restart, and all advised salvaging the old disk. The earlier cluster's stamp was set a day ahead | In the model, a later founding has a later stamp | A backup carries its stamp, and the next is later. Two restores of one backup still go by the clock |
| **Raft's streams outlasted 30 s of silence**, where the comparison of clocks counts on 5. So a snapshot with memory had six times its stated window. The loss itself was not reproduced | etcd 3.7.4 sets its time limits in `Dial`, which Go ignores beside `DialContext` | The kernel ends a stream whose bytes go untaken for 5 s |

The third showed as time. These are the seconds from the end of a partition until the node that was cut off answers a lookup, on an idle cluster of three:

| | cut for 8 s | 14 s | 28 s | 55 s |
| --- | --- | --- | --- | --- |
| before | 5.5, 5.9 | 12.8, 13.2 | 3.0 | 5.4 |
| a deadline on each write | | 12.6, 13.0 | | |
| **the kernel's limit** | 0.1, 0.3 | 0.4, 5.8 | 0.5 | 0.4 |
| that, and no connection used twice | 0.2, 0.4 | 0.4, 0.8 | 0.7 | 0.5 |

I first guessed that a write was blocked. On that idle cluster none was: the stream only waited for TCP's next try. The last row costs a handshake for each message while streams are down, and was not kept.
Before the fix, one partner also took 16 s to stop its etcd after a clock step. That ended 30 s into the third's silence, which fits this cause.

Seen and left:
- **A pair has its documented price.** Cut one node off for 14 s, and then at once another in its place: there is no service until that one is back. 1d9dda6 served after 1.5 s. The pair ends about 1 s after the third returns. Lookups [have since been freed of it](origin-rollback.md#a-partner-fails-as-the-third-returns).
- A peer's request for `/version` could panic in etcd as it stopped. Such requests now keep its database open.
- The model has whole terms, so a vote that is forgotten while it is on its way is not covered. Reading found no history that needs less than a vote delayed across a restart.

### What was run

Eight runs of 4 to 6 minutes, on real processes with a network namespace each, two or three runs to 4 cores. Five had three nodes and three had five, and in three a part of the nodes ran 1d9dda6.
Three clients published throughout. The faults overlapped: kills, stops, pauses, partitions (one-way too), clock steps, wipes and rollbacks, most of them with the mark left as it was.
Many rounds set the trap: a rolled-back node meets a stale one, with the rest out of reach. The last three runs had all the fixes.

**No breach** in 594 faults, 8,241 acknowledged titles and 46,341 answered lookups. With one node away, publishing resumed a median of 1.9 s after another's restart.
A binary that starts on a majority's word failed within 90 s. `--trust-disk` ended in service eight times of eight.

The fourth check's breach is closed: seed 201 has all 882 copies on offer after its cut.

`TestUpgrade` failed with 1d9dda6, and the test was wrong. It took every earlier binary for one that reads no rungs. It is now told, and passes.

### The tests that changed since 1d9dda6

| test | as strict? |
| --- | --- |
| the saved revocations' flipped bits | **No**: one bit of each byte, and none in the last release's format. All eight are back, in both formats |
| publish's two tests of ladders | **No.** Their successors read real bytes, and ask much more. But they had lost breaks, rounded times, and sample keys told by bytes and IV. Those are back |
| `TestDecide`, `TestNoMajorityStartsWithoutTheNewestLog` | **No.** The search asks more of safety, but had no lone node, no suspect that rejoins, no two suspects, and no terms. Both are back, in the new rule's verdicts |
| `TestAimedDamageToAStoppedNode` | Yes, as documented: a partner vouches, so the node may serve, and must then have exactly the right records |
| `TestARepairIsCutShortOnlyWhereAnotherRoundPays` | Yes for today's rule: two rows went with theirs. Sites now progress at the rate that they report |
| the audit log's tests | Slightly looser, as documented: they leave out `renew` entries, which come at no fixed time |
| `TestBulkFillYieldsToViewersInNeedButNeverStops` | Yes, as documented: a bid of 2.4 for 1, on the new scale of bids |
| two tests of a tablet's early header | Yes, for ffmpeg, as which they now ask |
| `TestGeoJSON`, `TestNewerFormatsAndForeignTablesAreRefused` | Yes: the one had accepted parts that don't join, and the other follows the format |
| the headline, the notice, a tablet's undone revocation | Moved, with their assertions |
| faultsim's node, rollout's desks, declared ladders | Yes: they follow the daemon |
| `TestViewersAndFillingShareTheOriginsLink`, the players' runs, `TestALadderRarelyStallsWhereCellularIsAmple` | Stricter. The first has its first workload and its 10% again |
| the rest | New assertions, or only rearranged |

## The sixth check

It followed the [partner that answers lookups alone](origin-rollback.md#a-partner-fails-as-the-third-returns), relays from neighbours, the step down for a chunk with no source, and the shedding of guides.

| promise | source | checked by |
| --- | --- | --- |
| A lookup shows every acknowledged publish, withdrawal and purge, and no title's state goes back | design 1 and 5, promises | The aimed runs, below |
| An ended credential is refused once a node has seen that | security | The same |
| A lone partner refuses only what is in doubt; nodes heal, and none exits | origin | The same |
| The five promises, as tablets and access points show them | design | `test/outside` |
| A neighbour can cost a relay time, but no wrong byte and no endless wait | design 1 and 4 | Reading only |
| An overloaded node answers or refuses, and hides no loss for good | rollout, security | Reading, and 60,000 random questions with wild numbers, since a panic in a worker now ends the node |

### What it found

| finding | cause | fix |
| --- | --- | --- |
| **A credential that enrolling again had ended went on starting playbacks** at a lone partner, five times of five | The node looked for the title in the end of its log, but not for the caller | It refuses a caller that those entries name: five times of five |
| An orderly stop logged "a request panicked", with a stack, in three runs of four | etcd panics to hang up on a message that comes as it stops | That is no longer taken for a bug |
| One client that had its own connections closed could put off a repair by up to 5 minutes | Any refusal cast doubt on every silence | It does so [only for the access points at that address](overload.md#who-is-dead) |

I first blamed `credentials revoke`, and the fix's commit says so. But that reads through Raft before it answers, which tells the partner what is committed. Cut off in between, it was never acknowledged.

Seen and left:
- A lone partner believes its log on disk. If the last entry is zeroed under the running node, it looks like a torn write, and the title that it names is no longer refused. This was not tried.
- A machine that is put back with its memory can answer alone beside a third node that has just started, if its wall clock does not jump. That was already outside the budget, and is now listed there.
- A view steps down for want of a source only while it has no guide, and an overloaded origin sheds guides. A moment's doubt of the origin may then cost picture until the next guide. This was not measured.

### What was run

Real processes with a network namespace each, two or three clusters to 4 cores. Three clients republished, withdrew and purged, and six looked up, each at one node. Each answer had to be at least
as late as every change that was acknowledged, and every answer that was given, before it was asked for.

Each round made a pair, took one partner away and brought the third back. In two rounds of three, a filter first cut the leader's link just after one entry had passed, so that it acknowledged what
its partner had only logged. Then came kills, stops, pauses, cuts (one-way too), clock steps both ways, and one node's disk rolled back, mostly with its mark left as it was.

**No stale answer** in four runs of 5 to 8 minutes: 72 rounds, 3,972 acknowledged changes and 59,882 answered lookups. The partner answered alone in every round, and refused the title in doubt 30 times of 30.
A binary that ignores the end of its log failed in its first such round.

`test/outside` passed with `-aps 16 -tablets 6 -for 3m -longest-fault 14s -seed 61`: 105 faults, and no breach in 265,910 checks.

### The tests that changed since the fifth check

| test | as strict? |
| --- | --- |
| `TestRotation`'s stall | The test was wrong. The tablet hands a chunk over 3.5 s before it is due, so a reader that never pauses waits 4 s with 7.5 s in hand, and 4 s was the bound. Now the bound is the buffer, and 4 s for a player that has less. That bound catches a tablet that freezes for 6 s at a change of keys. One that hands over 0.3 s after a chunk is due already fails the judge's limit |
| its longer load | Stricter: the count of over 100 plays stands |
| the two tests of a pair that ask for no majority, where they asked for no lookup | Yes. The one fails with streams that stay open, and both with links that are not checked. The third still may answer no lookup |
| the search's `settle` | Yes: partners tell each other of the third only if all three are up, as real ones do. It also asks for lookups now |
| `TestARefusedChunkThatIsDueSoonBecomesAFloor` | **No.** It follows the narrower floor, but what a step down bids was left with no test. That is back, with a test that a title of one rung has no floor |
| `TestCluster`'s guides, the audit log's, the overloaded node's, the console's, demand's and the guide's rides | Stricter |
| two tests of an access point that now connect first; the fleet's `stall`; a browser's wait | Yes: the same assertions, after another set-up |
| `TestATitleOfOneRungHasNoFloorButItsStart`, once a start became three chunks | Yes: it still fails if a later chunk is a floor |
| `TestOnlyAFullDistrictHasASurcharge` | Yes: the same bounds throughout. It went to slowdowns, and is back on rates, so the district must again find its best rate itself |
| the players' page, with Shaka's ban for dropped frames off on both ways | Yes, by reading. The bounds are the direct player's, which now loses 0.08 for 0.22, and 0.67 for 0.76, and a ban can no longer pass for a step down. But its stall on `unaligned` is now 8 s, and that bound follows it. No ride now has a Shaka that changes variant every 2 s, as on a device that does drop frames |
| `TestTheRestOfAReleaseGoesOnWhileViewersLeaveHalfOfTheBackhaul` | **No.** It went with its rule, but nothing took its place, so either rule passed. `TestTheRestOfAReleaseWaitsForIdleHours` now fails if the rest goes on by day |
| a far chunk's bid, a site's slowdown, relay copies, a hot title's stock, an audience's mean, an index that is rolled back alone | Stricter: only new assertions |
| a node that the leader has had more from; the planted bugs' helper | Moved, with their assertions |
| the encoding of ways by hand | Gone with its code |

## The planted bug that the drill missed

With `-tags drill`, "nearly ready" was not caught, at aa21c153 either. The checker was sound. The drill damages every disk, so its release goes out with no site confirmed, and the plan after that needs about 150 s to fill.
The drill ended after 60, so no site was ever nearly ready. It now waits up to 5 minutes, and caught the bug in its one run. The leader hears of progress only every 10 s, so a placement may still pass by chance.
