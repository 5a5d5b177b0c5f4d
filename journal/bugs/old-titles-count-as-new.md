# The status counted old titles as new after the clock went back

A lead from an independent test, by a model. Another model showed it on real processes.

## How it showed

An origin restarted in 1970, and released one title. The status named a title that had long been placed as a second new one, already `placed`.

## Cause

A placed title counts as new if it was published since the plan before. Until a release's first link is active none can be, and that was written as "since a second from now".

## Fix

The first fix read no clock until that link was active. After it the times were still compared: the earlier plan's moves with the clock, and a title's does not.

Now the first placement of a chain notes the titles that the active one did not place, and the rollout state carries that list to the chain's end. No clock is read.
The other way was to keep the earlier placement in memory, which a new leader would have had to load for a line of the status.

## Test

`TestAReleasesPlacedTitlesAreThoseThatItBroughtWhateverTheirTimes` in internal/fleet, and `TestAChainKnowsItsNewTitlesThroughRepairsAndNewLeaders` in internal/faultsim.

## Cost

Up to 9 bytes for each new title, in the active and the pending entry: 27 kB for a night of 1,500. If a node of the earlier release leads in mid-chain it drops the list, and `release.placed` is then empty until that chain ends.
