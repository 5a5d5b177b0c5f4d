# A salvage lost the settings that had changed since its snapshot

Found with the forecasts by an independent test of the operator's tools, by a model. The streets, traffic and lines were found by reading.

## How it showed

Forecasts were set, etcd was copied, and they were set again. After a salvage of the copy, the title had neither forecast.

## Cause

The snapshot named a blob that had been swept, and the later blob did not say what it was.

## Fix

The blob of each of the four settings has its name and [a stamp](bug-salvage-goes-back-to-an-earlier-save.md). Where a salvaged setting's blob is gone, the search for viewing time also takes the latest of that name. A setting whose blob is still there stays, since a later blob may be of a command that was refused.

Until the search has ended, no blob counts as lost. Otherwise one forecast that was set meanwhile would have replaced all the others.

## Test

`TestASalvageGoesOnFromForecastsThatWereChangedSinceItsSnapshot` and `TestASalvageGoesOnFromTheLatestOfEachSettingThatIsGone` in internal/fleet.

## Cost

A read of etcd for each such blob. After a salvage, a plan or a list of titles that needs a blob which is gone waits for the search. A blob of an earlier release can't be found this way, and the status then says that the setting is lost.
