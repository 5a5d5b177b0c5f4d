# Steady failures put an activation off

Found in a drill of 12,000 access points, where one failed every 1.5 s: a placement was superseded 13 to 16 times.

## Cause
A placement named its sites first, and heard them afterwards. If one died in between, it could never become active, and its successor was in the same position.

A test with one failure a second showed a second cause. No step ended within 2 s of a site's being declared down, so there was not even a first superseding placement.

## Fix
After two superseding placements, the leader **concludes** the pending one. It leaves out the sites that have not answered, has old holders keep the last copies, stores that under the same number, and activates it with no further round.
It does so only if, at that moment, each site that is left is ready for the pending placement and is not known to be down. One that is to keep a last copy must also report its active share as whole. Otherwise the placement is superseded as before, and the next gets its own attempt.

A death can't defeat this, since a site that has just answered is not declared down for 7 s. That holds while the answers and the storing take less than that together. At 12,000 sites a whole round took 3 to 5 s.

New verdicts are now waited for during 10 s at most.

Of 130 real sites, one was paused every 0.95 s for a minute. A release's first link was active after 29 s. Before the fix nothing was, after six superseding placements.

## Other options
We had argued that no rule could close this, since we took it that a placement's sites must be settled before they answer. The promise only asks that they answer after it was prepared.

| option | why not |
| --- | --- |
| Carry readiness over to the next placement | [That was a bug](superseding-activates-on-old-reports.md) |
| List the silent sites in the active record | Nobody would keep their last copies, and older nodes would count on them. A conclusion is an ordinary placement to them |
| Keep two copies of every chunk in superseding placements | It takes room, and two failures would defeat it |
| Conclude at once, with no superseding | The first round cuts shares down, which needs new answers. And other nodes load a conclusion only once it is active |

## Cost
Those nodes' sites switch later by that loading, about a second in a city. A site that is cut off just then switches on a tablet's proof, and not on the record alone.
`roadside check` has a rule for conclusions, so an earlier build's would take one for a breach. The drill of 12,000 has not been run again.

## After a restore
A restore over later placements searched the disks again after each failure, since only that can find other copies of what the failed site held. So it waited for some 20 s without one, and was never concluded.

It now searches at most three times for that reason, and may then be concluded like any other placement. The bound is safe because of [the inventory](../inventory.md): no search is needed to keep a chunk that the origin lacks.
Another search could only save a copy that the origin can give again, which is what a failure costs at any other time. An answer that broke off is still asked for again, since that ends.

| option | why not |
| --- | --- |
| Keep two or three finders of each chunk | It takes room, and does nothing for a chunk that was not sought because the failed site held it |
| Seek every chunk of the placement at once, and keep the answers | Each site would list its disk, which is gigabytes at the leader |
| Search only once | One failure in a restore is likely in a large city, and a second search costs only a round |

A look that finds nothing to seek counts as a search too. Otherwise a restore in which every chunk had a copy would never be concluded.

Of 24 real sites with full disks, one was killed every 7 s, and started again a minute later. The restored placement was active after 81 s. That also took [a fix to filling](full-disks-flood-the-origin-with-handshakes.md): without it nothing was active after 2 minutes, with or without the bound.

## Tests
`TestSteadyFailuresDoNotPutActivationOff` and `TestAConclusionCountsOnlyOnCopiesThatAreStillVerified` in internal/rollout. The first fails without either part of the fix.
`TestAFailureInEverySearchDoesNotPutARestoreOff` has the restore, and failed before.
