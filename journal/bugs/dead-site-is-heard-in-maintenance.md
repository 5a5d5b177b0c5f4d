# A dead site was listed as heard once maintenance was near

Found by an independent fault test on the real programs, by a model.

## How it showed

A site that had long been quiet became `heard` when `events away` named its district.

## Cause

Every health but new, down and retired counted as heard, whatever the last contact. So did a dead site for which a new leader still waited.

## Fix

Only a site that is up is heard whatever its row says. An absence excuses the silence from its own beginning.

## Cost

None.

## Test

`TestMaintenanceExcusesOnlyTheSilenceThatItCovers` in internal/rollout/fleet.
