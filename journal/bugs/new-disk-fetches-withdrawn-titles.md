# A new disk fetched withdrawn titles in a hold

Found by reading the code, by a model.

## How it showed
In the fault simulation, a site missed a release and returned in a hold with an empty disk. It refilled its old share from the origin, withdrawn titles and all.

## Cause
A site that the plan has no share for had to refill its old one before it was taken back, unless a plan could come at once.

## Fix
One that comes back lacking nine tenths of an outdated share is taken back as empty, in a hold or a chain too. Its lanes become its planned share on the active table, which it fills from its peers.
Until then it still fetched from its old share. So a site that has lost an outdated share is now given that without the tracks that have left since.

## Test
`TestANewDiskThatMissedAReleaseFetchesTheLiveTitlesInAHold` and `TestANewDiskFetchesNoWithdrawnTitle` in `internal/faultsim`.

## Wrong turns
Judging by what it lacks at any time also took back a site that was wiped just before a chain, and `TestAWipedSiteGoesOnRefillingDuringAChain` failed. It is judged when the empty disk first shows.
Keeping that verdict until it had nearly refilled overfilled a disk in `TestARolloutEndsUnderSteadyFailures`. It ends at half.
Ordering it no share meanwhile was not tried: the leader tells a new disk by what it lacks of that very share.
Having the holder skip such chunks would have changed two formats. It was a wrong guess that nothing less would do: the order can simply name a smaller share.
Giving that to a rolled-back disk too made it delete copies of the placement that it served, which the checker caught in 13 schedules.

## Cost
An order that was made for a late report can reach a disk that is no longer new, which then deletes withdrawn titles early. The checker allows that of a track that the placement's own table lacks, for 10 minutes after a start on an empty disk. It first allowed it of any disk, which a second reader, a model, found too weak.
Each order to such a site takes one walk of its share. After a very large release few of its lanes are left, until the next plan.
