# Rollout: states, not commands

## The problem

With 12,000 access points some are always dead, slow or restarting, and so is the odd origin node. A
placement must still never be active before its copies are verified, and a rollout must still end.

## What was chosen

Every message is a whole state: an order says what an access point should have, a report what it has,
and a desk's summary what changed since the version that the leader acknowledged. Nothing is retried or
deduplicated, because nothing needs it. A protocol of commands (prepare, ready, commit, abort) was not
built. On paper it needs a recovery path for each lost message and each restart, and these are the same
paths as "tell me your state".

All that a leader must remember is one small value in etcd. What it keeps only in memory (which repair
stage is done) can be lost: the planner is asked again, and answers that there is nothing to do.

**Readiness needed more than the share's digest.** The design has readiness belong to a digest and a
disk. But an access point can report share A ready, be told to drop it for B, collect it, and then be
asked for A again, while the leader still holds the first report. So a report counts only if it
answers an order from the time when the placement, or the one it supersedes, became pending. It costs
one heartbeat for each placement. This came from reasoning, not from a failure.

**Superseding asks the straggler.** The simplest form marks a slow access point as unconfirmed and
changes no share. It was rejected before it was built: the placement would list copies that are not
there, and tablets forecast from it. So the straggler sends the part that it has verified, and the
leader takes its word only for a subset of what it had asked.

## When to stop waiting

This rule changed five times.

| rule | what went wrong | how it showed |
| --- | --- | --- |
| Give up the last 5% of those that had work, after 30 s | A repair that only made good one slow access point's share had one access point at work, which was always "the last". It was superseded every 36 s, each time with a switch for the whole fleet, for about 10 MB of progress | A simulated release with one backhaul cut to 2 Mbps |
| The same | In a small link with two slow access points, two was more than 5% of those at work. 13 GB took 2,452 s | The same run |
| The last 5% of the fleet, and only if they hold something up | Eight wiped disks of 50 refilled their whole shares. They were more than 5% and all moving, so an urgent repair stayed pending for over 7 minutes | A drill with random faults |
| Also: a wiped disk counts as down, and up to half are let off after three times the expected time | "Holding something up" meant that most of those with work were done. At the end of a bulk repair many had a few chunks and a few busy ones had the rest, so 38 of 41 GB were given up after 80 s, again and again | A simulated power cut at peak |
| Then: it means that most of the bytes are done | The rules piled up, and [one deadline](step-deadline.md) replaced them | |

## Emergencies must not starve the rest

A power cut replaces the pending placement with a repair, at most once in ten minutes. At first any
1% of the fleet being down counted as a cut. On rereading, that never ends at full size: with a failure
every three seconds and ten minutes of downtime, 200 are down at any time, the first link of a release
takes two hours, and each interruption discards it. Now the losses must fall within three minutes, and the
gap between interruptions doubles until the interrupted work ends. The test for it runs 40 cuts without
the doubling, and the release never gets its first link active.

The wait for a cut to stop spreading was first capped at 45 s. The reference cut spreads over 60 s and
takes 7 s to notice, so the first repair was planned with 14 of 60 losses unknown, and had to be
superseded. The cap is now 75 s.

## What the fault simulation found

Its first 1,600 schedules broke no promise, and found three ways of not settling:

- After a rollback to a plan that lacked newer titles, the leader planned again at once, and so undid the
  rollback, unless a repair came between. A rollback now stands until the next change.
- A rollback kept the planned copies of access points that had been retired since, so repair reported a
  shortfall for ever.
- A share that had been let off, and replaced elsewhere, was never asked for again. Its access point
  kept copies that no placement offered.

A longer run found three more, again with no promise broken. After a restore to before the first
placement, the disks were full of a placement that the origin had forgotten, and the leader planned again
every 45 s for ever. A retired access point that was down at the wrong moment kept its share. And one with
an empty share was never taken back. It also showed that a leader whose commit got no answer must give up
its leadership, not only read again: the commit can still land after the read.

A run of 10,000 found two more. Disks that had lost a part of their share were planned for as empty, had no room, and were planned for again every 45 s; such a placement is now
superseded, which frees them. And a repair whose only change was to empty a retired share was taken for no change.

It did not find the starvation above, or the wiped disks. Its faults stop after four minutes, and its
disks refill in seconds. Both now have scripted tests with slow disks.

## Replacing a pending early repair

In a small city, the first few losses of a cut can be known, and their early repair begun, before the rest. 44eb937 let the cut's
first repair replace that one. On 200 access points it threw away 1.4 GB that was already filled, and moved 27.0 GB in place of 25.3.
Sparing only an early repair that ends within 30 s moved 27.7 GB, since the next one was replaced instead. It was reverted. The price is
that such a cut can skip the repair of the approaches. Keeping a replaced placement's copies until the next is planned might give both.

## The finer rules of the agenda

These hold at be947ec, beneath what [the manual](../docs/rollout.md#what-comes-next) says.

- A step's deadline comes sooner if other work waits, if the fleet has changed, or to keep the release's. Nobody waits for an access point that is down or refills a wiped disk.
- Steps simply stop at a release's deadline, and a chain is made small enough beforehand. After a chain, the rest waits out a grace period, and ends when it would gain less than a re-plan must.
- The return of a cut's access points replaces its repair. A cut and a return each interrupt at most once in 10 minutes, unless the cut is new and twice the least size.
- The bulk of a repair gets one round between two steps of a rest, and of a release if it is for a cut. Under steady failures, early repair and the plan take turns.
- A long plan rests while a repair is planned, and is then finished and reached by a chain. A release's pending first step is planned again after a cut, unless a command gave it. An operator's plan gives way only to a cut.
- A run of changes or losses is waited out first, for about a minute at most.
- A frozen access point is named in `status`, which can still be `settled`.
- A leader whose clock is behind the last one's goes on as if no time had passed. Licences follow the wall clock within a second.

A node sends its access points to the others after 8 s without the leader, or 20 s without its latest placement. An access point leaves a silent node only once another answers.

That a repair ends is tested on many cities:

    go test ./internal/sim/control -run RepairEnds -cities 1000 -timeout 0    # slow backhauls and full disks: 14 processor minutes
