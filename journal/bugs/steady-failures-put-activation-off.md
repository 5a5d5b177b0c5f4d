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

## What is left
A restore over later placements searches the disks again after each failure, since only that can find the last copies of what the failed site held. So it waits for some 20 s without one: `TestKnownIssueAFailureInEverySearchPutsARestoreOff`.

## Tests
`TestSteadyFailuresDoNotPutActivationOff` and `TestAConclusionCountsOnlyOnCopiesThatAreStillVerified` in internal/rollout. The first fails without either part of the fix.
