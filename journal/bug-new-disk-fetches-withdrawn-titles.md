# A new disk fetched withdrawn titles in a hold

Found by reading the code, by a model.

## How it showed
In the fault simulation, a site missed a release and returned in a hold with an empty disk. It refilled its old share from the origin, withdrawn titles and all.

## Cause
A site that the plan has no share for had to refill its old one before it was taken back, unless a plan could come at once.

## Fix
One that comes back lacking nine tenths of an outdated share is taken back as empty, in a hold or a chain too. Its lanes become its planned share on the active table, which it fills from its peers.

## Test
`TestANewDiskThatMissedAReleaseFetchesTheLiveTitlesInAHold` in `internal/faultsim`.

## Wrong turns
Judging by what it lacks at any time also took back a site that was wiped just before a chain, and `TestAWipedSiteGoesOnRefillingDuringAChain` failed. It is judged when the empty disk first shows.
Keeping that verdict until it had nearly refilled overfilled a disk in `TestARolloutEndsUnderSteadyFailures`. It ends at half.
Ordering it no share meanwhile was not tried: the leader tells a new disk by what it lacks of that very share.

## Cost
It still fetches from its old share until the placement that takes it back is active: some seconds in a hold, and up to the end of the pending link in a chain. A share of under a tenth of the disk is still refilled as it was. After a very large release few of its lanes are left, until the next plan.

Having the holder skip such chunks was thought through, and not built. It doesn't know that it is unconfirmed, and a confirmed one must refill all. If it went by the leader's own rule, the two would disagree for a disk that was wiped just before
a chain: the holder would wait to be taken back, and the leader for it to refill. So the order needs a saved flag, and the report a count of what was skipped. That is two formats, for backhaul that the site has no other use for meanwhile.
