# The account of airtime and backhaul

**The problem.** The street evening's loss is at the busiest sites, where both links are full. A trial had split their time by what became of each byte, and so showed where there was room.
It was a patch with switches in the environment. Each change to fetching or scheduling needs that split again, so it is now [`roadside sim --account`](../docs/simulation.md#the-account).

## The design

| option | why, or why not |
| --- | --- |
| Work it out from the transfer log, as `bench/timetable` does | That would serve drills too. But the log doesn't say which copies a tablet was offered, and gives airtime only by sampling the signal over a row |
| Count by the bytes sent to tablets, and call the rest of the pulled bytes uncollected, as the trial did | It needs no record of pulls. But a pull that two tablets take counts twice, and one that was given up passes for staging |
| **Keep each pull, and let the views that took it say what became of it** | Chosen. The shares are a partition, at the price of memory |

Views end on any goroutine, so their sums are whole nanoseconds and bytes, and the account is the same on any number of cores.
Staging at the window's end would pass for uncollected, so the last two minutes' is shown apart. It is 0.9% of the backhaul in a window of 1,200 s.

## Checks

The city is a street evening on 400 sites of Porto, with 1,200 s of warm-up and 1,200 s scored. It loses 0.0802. The trial's figures are of the same run, in brackets.

| % of the link | busiest tenth: radio | its backhaul | the quiet 70%: backhaul |
| --- | --- | --- | --- |
| played at full size | 58.7 (58.7) | 27.6 (28.0) | 28.9 (29.5) |
| played smaller | 16.7 (16.7) | 56.3 (56.5) | 1.4 (1.4) |
| sent at a weak moment: played; all | 15.8; 19.1 (19.1) | | |
| played, and a copy was also met in time | | 5.8 (5.9) | 2.6 (2.6) |
| the viewer left | 18.3 (18.3) | 4.6 (5.0) | 6.5 (6.6) |
| never collected, with what is pending | | 3.8 (3.5) | 4.4 (4.2) |
| surprise hits | | 5.7 (5.7) | 2.4 (2.4) |
| pieces and repeats | 0.3 (0.3) | 1.2 (0.4) | 0.6 (0.0) |
| control | 0.6 (0.6) | 0.8 (0.8) | 0.1 (0.1) |
| idle | 5.3 (5.3) | 0.2 (0.2) | 55.8 (55.8) |

The backhaul differs by under a point, as the two ways of counting would have it. The trial's weak moments, which it gave as a part of the played chunks, also had those of chunks that were never played.
So adding them to the viewers who left counts 3.3 points twice here.

`bench/timetable` ranks sites otherwise, so it is compared over all of them, on the same run's log:

| % of the window | account | timetable |
| --- | --- | --- |
| radio sending | 42.4 | 42.5 |
| of which for weak moments | 11.5 | 11.7 |
| downlink: relays and staging | 60.6 | 60.6 |
| downlink: control | 0.2 | 0.2 |

The causes of the loss add up to `viewing_loss` within 1e-10. 97% of it is chunks of which no full copy was met, and 31% is in a view's first three minutes, as in the trial.

## Cost

One run each, on four cores of a shared machine. The last release took 179 s of processor time, this one 179 s without the account and 180 s with it. The most memory rose from 461 to 608 MB.
The whole city has 30 times the sites, so expect about 4 GB more for each 1,200 s scored. It has not been run at that size.
