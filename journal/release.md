# Getting a release through the night

## The problem

On 1,000 access points a chain took 25,804 s, 1.58 times the backhaul limit. An earlier commit had taken 20,790 s, and
nobody knew why. The full city had never been simulated to its end.

We printed, every few hundred virtual seconds, the spread over the fleet of: downlink used, downlink left idle by viewers,
bytes left, and why each access point was not filling (no room, no origin allowance). Nearly all that follows was read off those lines.

Unless it says otherwise, a figure is one simulation of a Porto district of 1,000 access points, tuning seed 2, with 2,000 titles.
Its limit is about 4,850 s, a third of the full city's, so fixed costs weigh more.

## What was tried

| change | `rollout_s` | over the limit | `late_share` | kept |
| --- | --- | --- | --- | --- |
| at the start | 7,907 | 1.63 | 0.39% | |
| simulate three fills at a time (a796428) | 6,465 | 1.33 | 0.39% | yes |
| and four uploads in place of three | 6,662 | 1.37 | 0.39% | no |
| or four fills and four uploads | 6,416 | 1.32 | 0.39% | no |
| or four fills and six uploads | 6,706 | 1.38 | 0.39% | no |
| three and three, and all fill goes before staging | 6,033 | 1.26 | 1.89% | no |
| three and three, and a link takes half of the room (e46f231) | 6,223 | 1.28 | 0.38% | yes |
| half links, and all fill goes before staging | 5,844 | 1.22 | 1.57% | no |
| the same with links of a third | 5,883 | 1.23 | 1.44% | no |
| half links, and only laggards beyond 1.15 times the fleet's time fill before staging | 5,858 | 1.21 | 0.56% | yes |
| the same beyond 1.05 | 5,911 | 1.23 | 0.86% | no |
| a second plan (30 s more), and a first link that only makes room | 5,867 | 1.21 | 0.62% | yes |
| let off the last 20% in mid-chain, not 5% | 5,940 | 1.23 | 0.56% | no |
| origin bytes go where most peers wait, 17% of them, and half the tail's time (db2d646) | 5,824 | 1.20 | 0.57% | yes |

The rejected rows were switches in a scratch build, and are in no commit.

**The regression was the simulator's.** The fleet used three quarters of its idle downlink in mid-link, with origin allowance to spare.
58ba213 had made a source pause when its uplink was overdrawn, which the referee needs. But a simulated access point ran one transfer
at a time, so it stood still whenever its source paused. The daemon runs three. With the daemon's limits the fleet used 98% of what
was idle. So half of the miss was never in the product, and none of our guesses (uneven shares, uplinks, barriers) was the largest part.

**A link that takes all the room is a barrier.** In each link's last quarter, up to 87% of access points had no room to fill ahead.
With half of the room, almost none runs out.

**Then the busy access points decide.** One in twenty has under three quarters of its downlink idle even at night, and in the full
city the worst have a tenth. An earlier note proposed to give them smaller shares. On paper that fails: new titles are a fifth of
every lane, so fetching 30% less means holding 30% less, on the most valuable disks. Instead their fill goes before staging and early relay.
Doing that everywhere quadruples the late share, since tablets then have nowhere else to go. Doing it on the laggards only gives nearly
all of the gain for a fifth of a point. The leader presses nobody once less than 80% of all backhaul is idle.

**In the full city, laggards also starve others.** They head many rankings. Late in a link more than half of the fleet had used up its origin
allowance, often on chunks that no peer was waiting for. Spending it near the top of the rankings cut the origin's part from 15.6% to 14.0%
on 3,000 access points at the same speed, which paid for a larger allowance.

## Tiny links

A drill of 1,000 processes had filled every byte, and was still at link 13 after 840 s. A link had to fit on all but two disks in a thousand, so
three full ones could set its size. We did not confirm that from the drill's logs, but it reproduces: in the planner's test city, three full disks
made a chain of 67 links in place of 7. A link may now outgrow a tenth of the disks to reach a quarter of the room. Allowing that up to half
of the room made titles move in two steps with no fault at all, which a test caught.

A drill of 200 processes then ended its chain in 451 s, in six links. In it one link of 36 s of backhaul took 128 s while the fleet was busy. Reading the
holder for a cause, we found that a required chunk which its feeds lacked never went to the origin while any lane ahead had a willing feed. That is fixed.

## Within a point of a fresh plan

A release's plan missed 1.08 points more than one from nothing in the test city, and the test had been loosened to allow it.

| worth of a move, in levels | standard errors | test city: points lost | moved | drill-size reference: points lost | moved |
| --- | --- | --- | --- | --- | --- |
| 8 (firm) | 4 | 1.08 | 21% | 0.59 | 20.5% |
| 6 | 3 | 0.92 | 25% | 0.39 | 22.2% |
| 4 | 2 | 0.58 | 32% | 0.21 | 25.1% |
| 1.5 (loose) | 0.5 | 0.06 | 50% | 0.05 | 35.0% |

Less inertia for all would slow every release for the sake of small catalogues. So a large change now makes the loose plan too, as a
yardstick, and takes the firmest within 0.9 points of it. That costs a second plan, which doubles the time for which the leader can't start a repair.
At first nothing bounded the bytes, and a town of 60 tiny disks moved three times as many for no measurable gain. Now it is 1.5 times at most.

## The simulator's speed

We guessed at serial work, and found some: the desks and the leader took 12 ms of each step on one core, a placement's index 2.5 s, and stragglers
answered one by one. The origin now runs beside the rest of the step, and the other two are parallel. What remains is plain work: over 30,000
steps, a third of it the tablets' own planning, and most of the rest cache misses in finding feeds.

## A log that the referee refused

With three transfers sharing a busy downlink, one piece can take a minute, at a very uneven pace. The log spread its bytes evenly, and in two windows of
a run they seemed to beat the link. A transfer now logs what it really got every ten seconds.

## The full city

| commit | `rollout_s` | over the limit | from the origin | let off in the last link | made good after |
| --- | --- | --- | --- | --- | --- |
| c5440da | 18,465 | 1.23 | 17.0% | 0.13% | 28,459 s |
| 5e62bf7, with the last row of the first table | 17,577 | 1.18 | 14.1% | 0.25% | 32,236 s |

About 300 s of that gain is the shorter wait for the tail, which gives up more.

## A release at peak

We expected a release at peak to stall viewers because new titles have no copies. That was mostly wrong. In its first 15 minutes the stall share was 0.80% with
filling, and 0.23% for the same views without, and it went on to 4%. The cause was the design's floor of 10% for fill. A tenth of every saturated backhaul sounds small,
but each of those bytes pushes a viewer's onto cellular, and the busiest districts have no cellular to spare. So bulk fill now yields where
the backhaul goes to high bids, or cellular is slow. This is a 2,000-point city with 400 Mbps of cellular a district, and fill that never ends:

| fill's floor | late | stall | worst 1% of views |
| --- | --- | --- | --- |
| no fill | 3.29% | 0.15% | 36 s |
| 10% | 5.25% | 1.07% | 153 s |
| down to 1%, as high bids take from 0.3 to 0.6 of the link | 3.75% | 0.23% | 51 s |
| the same, from 0.1 to 0.3 | 3.70% | 0.21% | 49 s |

We took 0.2 to 0.4, and 1.5%: below that, three chunks side by side take longer than the leader waits for progress. A night is not slowed (5,826 s against 5,834 on
1,000 points). At full size the peak's stall fell from 0.80% to 0.35%. Behind a kernel queue, late fell by about 0.7 points. What is left is mostly the
new titles themselves, which no rule for filling can cure.
