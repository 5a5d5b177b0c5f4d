# Access points that flap

## The problem
A site whose backhaul drops out for 15 s is down after 7, so its early chunks are repaired, and on its return that is undone. Each of those is a placement for the whole fleet, and goes before a release's next step.
With 15 of 300 sites doing so about every three minutes, a simulated release took 14 times as many placements. They also used up the leader's emergencies: three at once are a cut in a small town, and a real cut then had to wait.

## Options
| | |
| --- | --- |
| Do without a site until it has stayed up, as routers damp routes | Not built. It has its copies and serves them 92% of the time. It would miss the release, and after the grace period its whole disk would be copied |
| Wait longer for every site | Not built. Every real loss would be repaired later |
| Call it down, and let plans count on it all the same | Not built. Nothing may be activated while a required site is known to be down, and with 240 that flap, 20 always are |
| **Wait for a site that has lately kept coming back** | Chosen. The leader already had a state for that, `reconnecting`, in which a site counts as it last reported |

Each return adds to a score that halves in 30 minutes. A silence that the origin may have caused adds nothing, or two faults there would make the whole fleet flap.
The first two gaps of each site still cost their placements, also under a new leader. Saving the scores would spare those, and would be one more thing in etcd.

Three things had to follow, all of which show only in a large fleet:
- A step did not end while any late site was `reconnecting`, and one always is. Those that flap are now asked what they have, as the others are, and get up to 30 s to answer.
- A cut's repair waited for 4 s without any change in the fleet, for up to 75 s. It now waits until the cut grows by under 5% in 4 s.
- A cut waited for any pending repair of early chunks to end, even one for five sites. With sites dropping out, that took two superseding placements and a conclusion. A cut of ten times as many now takes its place.
  At first any cut did. In a town of 200 that threw away a round that was nearly filled, and 5% more bytes moved.

While a cut is unrepaired nobody is waited for, so its first repair leaves out the sites in it that flap.

## Results
A release in a simulated town of 300 sites, of which 15 flap, in three draws. With none, it takes 2,559 s and 21 placements.

| | seconds | placements | more bytes |
| --- | --- | --- | --- |
| before | 3,331, 3,586, 3,625 | 303, 301, 282 | 12 to 16% |
| after | 2,703, 2,701, 2,802 | 32, 31, 32 | under 1% |

`PHASES=while_flapping bench/leader.sh` has 240 of 12,000 agents flap, and cuts 720 off. Each is one run, on a machine with a load of about 100 on its 32 cores.

| seconds until the cut's first repair is pending | 100 s after the flapping began | 15 minutes after | placements in 3 minutes before that |
| --- | --- | --- | --- |
| with the wait, and the first two points | 25.4 | 14.4 | 0 |
| and the third, in its first form | 14.5 | 17.6 | 0 |

An independent fault test cut 9 of 150 simulated sites off while 12 flapped, with gaps of 10 to 40 s. Each is one run, before and after.

| the cut's sites | first repair ordered, s | active | all early copies are back | placements |
| --- | --- | --- | --- | --- |
| none flap, nor any other | 16, 16 | 44, 44 | 118, 118 | 6, 6 |
| none flap | 49, 18 | 124, 59 | 387, 213 | 66, 17 |
| seven flap | 19, 15 | 47, 61 | 211, 182 | 69, 13 |
| all flap | 15, **66** | 45, 77 | 156, **175** | 68, 15 |

## What is left
A group that flaps together can't be told from a cut of the same group until its usual gap is over. A site whose gaps last over 2 minutes is repaired each time, since viewers would miss its early chunks.
