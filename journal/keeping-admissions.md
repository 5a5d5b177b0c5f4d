# Keeping an admission's promise on a link that isn't ours

## The problem

Behind `tc`, `verdict_p99_ms` was 8 to 14 s, the drill was 7 points later than the simulator, and filling
made it worse again. The first step was to record each request's admission, deadline and end in the history
(0c01a11). With filling, 1,175 admitted requests were withdrawn, beside 3,215 that were refused at once.

Most trials below are on a small town: 60 access points, 90 vehicles, 600 kB chunks, 4 Mbps, seed 2, 50 s.
It scores 702 chunks, so a point or two is noise. Each is one run, and tablets and planner changed a little meanwhile.
[earlier-drills.md](earlier-drills.md#behind-a-kernel-queue) has the results for 200 access points.

## The causes, in the order found

| cause | how it showed | what was done |
| --- | --- | --- |
| Admission trusted the configured rate, and any measurement over 75% of it was ignored | A pull takes 1.25 s, not 1.2: packet headers. Relays are started as late as seems safe, so that adds up along a queue | Pulls measure the link. The scheduler plans by the sure part of the estimate, and grants all of it |
| Pulls overbooked the spare disk | With the new estimate, all 39 withdrawals in a run with filling were of failed pulls, and the logs said "no room". A release leaves these disks two chunks, and paused pulls hold theirs | A pull starts only if it fits. 39 became 6 |
| A relay from a track that the access point didn't know waited for it, and was then refused | The median refusal took 71 ms. A tablet doesn't ask again for 15 s, so its best relays were lost | It is admitted by the size that the tablet gives, and checked when the track comes. Late went from 22.2% to 18.2%, and with filling from 26.9% to 23.9% |
| Each connection could queue 64 kB or more, and those opened while stocking, far more | 3% of pulls stalled for over 0.3 s. The kernel drops what it had offered room for before a buffer shrank | Windows follow the link, and idle connections are closed when the configured rate changes. 35 stalls became 2 |
| The floor took a tenth of every pull | An opening has 2 s, and needs 1.85 of them. At nine tenths it is late | The floor is kept over time (ab1387b), and openings go first (40d5433) |

An earlier note turned down taking the size from the tablet, since a liar could spoil a pull that others
share. The claim now decides only the verdict: the pull goes by the catalogue, and the liar is withdrawn.

## Options

**The estimate.** The old one paced pulls by itself, so it had to probe upward in creeps and leaps. Now a pull is
held only to the configured rate, and a short window keeps the queue down, so every pull is a measurement in both
directions. The first form used 0.4 s samples, cut off at the configured rate, and a margin of twice their scatter.
TLS hands over 16 kB at a time, so it doubted a steady link by 15 to 25%. Counting only shortfalls, and letting
a sample pass 1, left under 10%. The model test of the old estimator was replaced: the rates and the 20% are the same,
recovery must take 4 s and not 25, and nothing may be promised that isn't there. A link that only fills
now recovers more slowly than it did, in minutes.

**The uplink.** Viewers' requests and acknowledgements share it with uploads to peers.

| pacing | late, as configured | late, half rate | filled, MB |
| --- | --- | --- | --- |
| 85% of the downlink's estimate (ab1387b) | 23.4% | 42.7% | 220, 160 |
| by the delay that uploads cause, from the kernel (40d5433) | 21.5% | 41.6% | 209, 126 |

The difference is near the noise. Delay was kept because it also holds for an uplink that is slower than its downlink.

**HTTP/2 flow control** as the window was not built. It is exact, but fixed for a connection's life, and the
origin would handle an update for every 8 kB.

**Keeping a copy through a switch** (571a419) saved the requests that wait for the radio when a new placement deletes
their chunk. It sent placed copies after their offers had ended, which the referee refuses. They are withdrawn instead (f88d24d).

## A slow source is not a slow backhaul

With viewers filling the origin's link, each pull got a twentieth of its grant. The gauge took that for the backhaul, and gave fills their floor of
that: 1.5% of a twentieth, on a link that was idle. `TestViewersAndFillingShareTheOriginsLink` showed it, and had been eased until it didn't.

One source alone can't tell the two apart, so fills are the experiment. The link has an estimate of its own, which only fills that fall short can
lower. While pulls get under 0.4 of it, fills may have half.

| on that test's first workload | fills' part of the origin's link | filled from peers, in origin links |
| --- | --- | --- |
| one estimate | 0.1% | 0.09 |
| two | 11.4% | 1.74 |
| a gauge that is told the truth | 14.2% | 2.47 |

Giving fills all that pulls leave was turned down on paper. On a link that really is slow, fills then take from the pull, the pull's estimate falls, and
fills are given more. A fixed half has no such loop. It costs a slow link one try in about 80 s, and its pulls keep over 93%.
On 1,000 points the evenings are unchanged, and the power cut is 6.87% late for 6.85%.

## Wrong guesses

- Slow start was suspected. The drill's round trip is not the kernel's, so it plays no part there, and is untested.
- Counting the floor over time did nothing by itself (22.6%, then 23.4%). Where it matters the link is never idle, so fill is never ahead.
- Withdrawing a relay as soon as a plan had taken its disk room seemed prompt. In the simulator it put `verdict_p99_ms` at 7 to 20 s
  on tiny disks, for room that was not yet used.

## What is left

Filling still costs viewers. On the small town it adds 3.6 points behind `tc`, 2.6 without it, and 1.9 behind `tc` with ten
more chunks of spare disk. So about half is staged chunks that a release evicts from a disk of 80, and the
rest is probably the floor on links that viewers alone would fill. Why the simulator loses under a point was not found.

Under random faults, an idle access point went on admitting relays for as long as all origin nodes were down: 127 were
withdrawn for want of a backhaul. Refusing while heartbeats have stopped (b9dbef2) left 74. The rest would need a
round trip to the origin before each verdict, which leaves little of the 100 ms. That was not built.

A starved process measures its link as slow, and refuses more. That is true of what it can deliver, but it makes
a starved drill later than it was.

## The checker

It had timed only silence on the connection. It now also times each request: no verdict may take over 1 s, at most 1% over 100 ms,
and no admitted request may stay open 1 s past its deadline, each plus the slack. A planted sleep of 0.5 s before each verdict,
with probes still answered, is caught. It does not count a withdrawal as a breach, since it can't see whether a fault came first.
