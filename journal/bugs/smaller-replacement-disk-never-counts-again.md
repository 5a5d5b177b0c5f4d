# A replaced disk had to refill a share that was of no use

Found by an independent test of the fleet on real processes, by a model.

## How it showed
- `smaller-replacement-disk-never-counts-again`: a site whose 8 MB disk was replaced by one of 7 MB stayed "refilling" for good, and got no later title.
- `new-disk-refills-withdrawn-titles-first`: a site that missed a release fetched its old share, withdrawn titles and all, before its new one.

## Cause
The fix in [wiped-site-counts-as-full.md](wiped-site-counts-as-full.md) let a site off its refill only if the plan had another share for it. A plan has none for a site that is still refilling.

## Fix
A site is let off a share that is outdated or larger than its disk whenever another is to come: the plan has one, or no chain or hold keeps off the plan that its return brings.
A share that is too large is taken away at once, before any plan.

## Test
`TestASmallerReplacementDiskCountsAgain` and `TestANewDiskIsNotFilledWithWithdrawnTitles` in `internal/faultsim`.

## Wrong turns
Leaving the share until the plan let it fill the disk. The plan then waited 30 s for a site with no room.

## Cost
A share that is too large costs the fleet one further switch. Such a site is taken for empty, and drops what it had refilled. During a hold or a chain whose plan has no share for it, it still refills the old one.
