# An unheard site did not count as it had before

Found by an independent test of the fleet on real processes, by a model. The repair's budget was its lead from reading.

## How it showed
- `wait-lets-go-of-a-reconnecting-retired-site`: `status --wait` returned when an origin node was paused, though a retired site still had last copies.
- `new-leader-drops-last-copies`: a leader that took over between two links dropped last copies whose new holder was down.
- In the fault simulation, a new leader's repair asked nothing of the sites that it had yet to hear.

## Cause
Four places took a site that was reconnecting for one that was down, too old for singles, or without backhaul. The fourth was superseding, which kept no last copy on such a site.

## Fix
An unheard site is as it last reported. With no report, it reads singles and has the median idle backhaul. A retired one is named until it is known to be down.

Having a new leader wait for every site was rejected: one dead site would stop all planning for 35 s after each election.

## Test
`unheard_test.go` in `internal/faultsim`, and `TestALastCopyStaysWhenItsNewHolderIsLetOff` in `internal/rollout`.
The test of the repair first failed with the fix too: a leader remembers a disk's size rounded down, which cost that town's disks their one free chunk.

## Cost
After an election, `status --wait` waits up to 35 s for a retired site that is already dead. An unheard site of the first release may be sent singles, which it can't read: it is then let off, and keeps its last share.
