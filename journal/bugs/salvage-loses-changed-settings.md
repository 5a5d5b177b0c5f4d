# A salvage lost the settings that had changed since its snapshot

Found with the forecasts by an independent test of the operator's tools, by a model. The streets, traffic and lines were found by reading.

## How it showed

Forecasts were set, etcd was copied, and they were set again. After a salvage of the copy, the title had neither forecast.

## Cause

The snapshot named a blob that had been swept, and the later blob did not say what it was.

## Fix

The blob of each of the four settings has its name and [a stamp](salvage-goes-back-to-an-earlier-save.md). Where a salvaged setting's blob is gone, the search for viewing time also takes the latest of that name. A setting whose blob is still there stays, since a later blob may be of a command that was refused.

Until the search has ended, no blob counts as lost. Otherwise one forecast that was set meanwhile would have replaced all the others.

## Test

`TestASalvageGoesOnFromForecastsThatWereChangedSinceItsSnapshot` and `TestASalvageGoesOnFromTheLatestOfEachSettingThatIsGone` in internal/fleet.

## Cost

A read of etcd for each such blob. After a salvage, a plan or a list of titles that needs a blob which is gone waits for the search. A blob of an earlier release can't be found this way, and the status then says that the setting is lost.

## A setting that was first made after the metadata

That had no blob to be gone, so it was dropped. `TestASalvageTakesSettingsThatWereFirstMadeAfterItsMetadata` showed it. A setting with no blob now takes the latest too. Three things had to follow:

- The leader had already read the absent settings as empty, and the next forecast would have been added to none. It reads them again.
- A first save during the search would hide the one to be found, so it waits. Making every reader wait was simpler, but most cities lack some setting, and repair would have stopped while any node was away.
- The atlas is drawn again when the lines change.
