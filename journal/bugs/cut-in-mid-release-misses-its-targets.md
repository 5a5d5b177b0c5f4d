# A cut in mid-release missed its targets until the release was over

Found in the first simulation of a whole repair during a release. On 400 street sites, a 6% cut reached its targets after 52,466 s, which is 14.6 hours.

## Cause
The bulk got one round between two steps. A round ends when most of its bytes are in, so it always left a little. The next step then planned more copies for the dead sites, which raised the targets.
Nearly all lost bytes were back within two hours, but no placement was whole until the release's rest had ended.

## Fix
A cut's bulk gets all the rounds that fit between steps, until it has ended once. Steps keep their times. The same city's last round was then active 6,702 s after the cut.

## The whole city
| round of the bulk | pending from, to (the cut begins at 180 s) | asked for | let off |
| --- | --- | --- | --- |
| 1 | 1,278 to 2,140 s | 110.8 TB | 87.8 TB |
| 2 | 2,250 to 3,338 | 87.1 | 58.1 |
| 3 | 3,445 to 4,829 | 57.5 | 20.5 |
| 4 | 4,932 to 5,685 | 19.6 | 0.002 |
| 5, which would have waited for a step | 5,691 to 5,698 | 0.002 | none |

I had expected the 15 TB of a cut with no release. But the withdrawn titles have left the disks under 91% full, so few copies count as extra.

The street city was tried first, and given up after half an hour, in its second round. Such a repair has tens of millions of singles. The search for last copies took 37 to 45% of the processor in two profiles, and has been mended since.

## What is left
- Each placement of that size took the simulator one to four minutes of a busy machine, where its model charges the leader 5 s. That covers 12,000 sites' work too. A real leader's time for them has not been measured.
- The run has not been made with viewers throughout. Taken to its end, it gave a `repair_full_s` of 5,518, and no violation.

## Test
`TestACutInMidReleaseIsRepairedToItsTargetsBeforeTheReleaseEnds`, in internal/sim/faultsim.
