# A repair was done with copies missing

Found by an independent reading of the promises. With a slow, stalled or small site, the stage was `done`, beside a count of the copies that only that site could take.
An independent fault test also saw 1,481 such copies laid to a site that had been retired.

## Cause
The stage went by the shortfall, which leaves exempt sites out. And a retired site that still runs is reachable, so it raised the target of each chunk that all are to hold. Having no disk to plan with, it was exempt.

## Fix
That stage is now `exempt`, and `done` means that no copy is missing. A site to which the plan gives nothing counts towards no target.

To wait for those copies was the other way. One site at a hundredth of the usual backhaul would then keep the fleet unsettled for days, for chunks that every other site has.

## Cost
A script that waits for `done` must also accept `exempt`, as it must `shortfall`.

## Tests
`TestTheStatusCountsTheCopiesThatOnlyAnExemptSiteLacks` and `TestNoCopyIsOwedByARetiredSite`, in internal/sim/faultsim. The first, and two others, had expected `done` with copies missing.

## Early copies that stayed short at a slow site
A reader of the tests had seen 6 to 8 early copies stay short for 1,600 s, at a site 75 times slower than it knew, while later chunks arrived there. A trace of that run shows the same kind.
Each was a first chunk that all eight sites were to hold, and seven did. The eighth took over 45 s for a chunk, so it was stalled, and exempt. Meanwhile it filled ahead in the release's order,
which goes by a copy's margin and by who waits for it, and not by its place in the film. The copies came last, and were then activated. Nothing was stuck, and that order is unchanged.
