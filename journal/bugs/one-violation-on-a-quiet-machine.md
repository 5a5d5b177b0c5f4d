# One violation on a quiet machine

One of three runs of this drill, on 32 cores that did nothing else, counted one violation. Its record was lost.

    roadside city w --kind worst --aps 700 --titles 400 --chunks 300 --chunk-bytes 12000 --warmup 60 --scored 240 --seed 7
    roadside drill w --json --settle 0s

## The question for a borrowed machine
Which promise was it? The drill takes a dozen cores and 45 GB, and a busy machine adds violations of its own, so it needs one of 32 cores to itself.

## What was tried
| try | result |
| --- | --- |
| A machine of 32 cores and 62 GB, with the disks in memory | It ran out of memory in the set-up |
| The same, with the disks on its own disk | That filled, and its host withheld 5 to 36% of the processors' time. The histories had 2,766 violations, all of "a prompt no". The first three promises held in 1.5 million checks, and the fifth was not reached |
| 32 cores and 125 GB that did nothing else, at d41760bf | No violation in 3.1 million checks. 1.3% of admissions broke, and `verdict_p99_ms` was 4.6 s, as in the three runs |

One clean run does not explain one in three, so **the violation is still not traced.**

A count of exactly one narrows it, by reading. All vehicles share a process, so a stall of it breaks many waits at once. One rule counts once for a whole run: that over 1% of verdicts took more than 0.35 s.
It was the only violation of [an earlier run](../broken-admissions.md#violations) too. But in the starved run above only 0.5% were so slow, which speaks against it.

## So that the next one is known
A drill now logs each violation on standard error, and a wrong chunk among them. Before, only the result had examples, and none for a wrong chunk.

The `verdict_p99_ms` of over 4 s in those runs is no sign of it. That figure has requests that were admitted and later withdrawn or given up, timed from when they were asked, and 1.7% of the clean run's verdicts were such. Its refusals took 0.125 s at the 99th percentile.

## Roams in unscaled drills
Their tablets are not told when they leave range, so each request that a roam ended counted as given up. That gave 31% of broken admissions, and verdicts of 29 s.
The judge now knows each tablet's vehicle, and counts a request that outlasted its contact as `roamed`. The checker still holds the tablet to its one second of silence.
