# Seeing what passengers get

With two radios dead and a third throttled, a view failed while all three sites showed `up` and under 1% late. An access point
counts only what is asked of it, and nobody asks a dead radio. The witnesses are the tablets.

## How reports travel

| way | cost for 240,000 tablets | |
| --- | --- | --- |
| Each tablet posts to the origin | 7,000 requests a second, and paid cellular | Kept only for a viewer that has met no access point for 45 s |
| Access points send sums | Least | Not built. A vehicle meets a site once, so sums by vehicle save nothing, and the order of joins is lost |
| On a hello, and on in the next beat | No new request or connection | Chosen |

The rate is arithmetic: 60,000 viewers every 15 s, and the rest every minute. The leader takes 1.3 µs for a report, and 4.5 ms for its review
every 2 s, among 60,000 vehicles (`go test ./internal/experience -bench City`, on shared cores). That leaves out decoding, and no such fleet has been run.

## Stalls

The stream's own clock seemed the obvious source. But it is put forward to make a missing chunk come within a player's patience, so it would
count stalls that a player with a buffer never has. A view has a second clock, of what its player was given. In `bench/street.py radios` that
gave 5.2% stalled, where the players measured 5.0% themselves.

## A quiet radio

- *Silence alone,* against the site's usual traffic, was not built. The last bus of the night looks the same.
- *A share of missed joins over five minutes* was not built either. It takes over half the window to cross a limit, and a site behind a wall would be named for ever.
- *A run of misses, weighed by the site's own record,* is what there is. It needs no limit that suits all sites, and one join clears it.

A tablet on a gateway doesn't know what it failed to join, unless it has a route. So the leader infers that B was missed when a vehicle goes
from A to C and others go by B. Where a road does lead straight from A to C, B is blamed wrongly all day, and its record then discounts that.

I first asked for a chance of one in a million, which suits 12,000 sites. On a street of ten, with a bus every 18 s, the alert came after 125 s.
The limit is now divided among the fleet's sites, so that false alarms for each fleet stay about the same. The alert then came after 91 s, and after 109 s in a run in which one bus
had not started. The tablet's policy also changed before the first of those two.

## A slow radio

The access point has a measure of its radio, but takes a rate that is 16 times off its usual one for the tablet's fault, and learns over tens
of contacts. That is right for admission, and hides just this fault. So tablets report the rate within each chunk, from its first byte to its last, which
leaves out the queue. A site's rate is the best of its last three, against the median site's. The limit of a fifth is a guess, not fitted: no
real radio has been measured, and it has not been tried in a jam on real processes.

## Viewing time

It could have gone with the reports. But those are lost with an access point's power or a leader's term, and doubled by a hello that fails late, and
studios are paid by this figure. So it has numbered statements, and a receipt from end to end. The leader doesn't wait for a save to answer: it
says how far it had saved before, and the next claim brings the rest. The price is one number for each tablet at the origin. On the street
the export had 2,124 s, and the players had counted 2,124 s.

## The cap

A cap that is saved now and then forgets what was spent before a power cut, and a vehicle has several a day. The file is therefore kept up to 4 MB ahead, and set
right every 10 s. Bytes are counted on the connection, so lookups and keys count too, and nothing that is added later can get past it.

## How soon a faulty radio shows

| fault | when | until |
| --- | --- | --- |
| `quiet` | At least three vehicles in a row have passed without joining, and the site's own record makes that run very unlikely. With a good record three are enough, and a new site in a city of 12,000 needs six | a tablet joins |

`bench/street.py bin/roadside radios` runs an origin, ten access points, eight tablets and Prometheus as real processes on four cores, with a TCP proxy
for the Wi-Fi. A bus passes every 18 s, and none knows its route. The time depends mostly on that traffic. In one run:

| fault | in the status and the console | alert firing |
| --- | --- | --- |
| a radio at 0.5 Mbps, from 40 | 33 s | 46 s |
| a dead radio | 64 s | 75 s |

## The budget on a street

On the street of `bench/street.py bin/roadside budget SHARE` the radios carry only half of the largest picture. One run each, with no stall in either:

| budget | load in minute 1 | five-minute load at minute 7 | price then | time in the largest rung |
| --- | --- | --- | --- | --- |
| 0.01 | 0.33 | 0.000 | 4.35, falling | 0% |
| 0.3 | 0.97 | 0.48 | 0.95, rising | 94% |

Neither has settled: all eight views began at once, and the first is paying that back.

## Edge cases of stalls, the cap and viewing time

The tablet infers stalls from its player's requests for the picture. It can't see a skip within the player's buffer, a pause while a chunk is awaited, or a wait for the sound alone, unless the player reports, as the passenger's page does.

- At the cap the tablet uses the roadside alone. With no access point in range, a title or a chunk that is due gets a 503 after 2 s, which names the cap. mpv and ffmpeg [wait](../docs/tablet.md#waiting-for-a-chunk) for a chunk.
- What is spent before the clock is set counts toward the last known month, and then toward the month that it is set to.

| player | what counts |
| --- | --- |
| any other | Each chunk of picture that it is given, and so also what it had in hand when the passenger left. Chunks count again after a step back of two or more, unless that comes with another sound track. Where the languages are in the picture's own chunks, mpv's change of language looks like a rewind |

Time counts in a month, by UTC, only if the tablet and the origin agree on it: both name that month, or the time comes late and their clocks were within five minutes, both at the last look-up and at the sending. Other time has rows of its own,
with both months, the tablet's first: `2030-01/2030-03,harbour,240.0`. `--month` shows those for either. A clock that is before 2025 has not been set, and the other is believed.

A name that the catalogue has never had gets no time. After a restore or a salvage its time is kept, and shown once the title is published.

| what is lost | when |
| --- | --- |
| up to 5 s of what the passenger's page has shown | its browser is killed, or loses power |
| what a tablet has not yet sent | its spool is deleted, or both files of a meter are damaged |
| what the page shows while the spool can't be written | the page is closed before it can be again |
| up to two chunks of a title with several sounds | a stock player leaves just after a step back |
| all since the backup | the origin is restored |

The origin keeps the months' totals, and a random number for each run of a tablet, with its reading and the day of its last statement. Of runs that have ended, or been silent for 400 days, it keeps the latest 262,144.

| for each | at once | and then |
| --- | --- | --- |
| run of a tablet | 12 hours | 64 s for each second since the origin first heard of it |
| credential that reaches the origin: a tablet's over cellular, or else the access point's. An open catalogue's strangers are one | 6 hours, and one more statement | 512 s a second |

A new leader grants the first figure anew. Within these bounds the origin [takes tablets at their word](../docs/security.md#what-is-not-covered). Over 512 viewers who share one credential and never meet an access point would wait ever longer.
