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
