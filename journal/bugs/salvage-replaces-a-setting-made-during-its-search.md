# A salvage could replace a setting that was made during its search

Found by a model, by reading. It was not shown on real processes.

## How it showed

Lines that were set after the stores had been listed, and before the search ended, would have given way to older ones.

## Cause

A setting counted as gone if the listing lacked its blob, as it lacks every blob that is stored after it.

## Fix

Only a blob that the settings named before the listing can be gone.

## Test

`TestASettingThatIsMadeWhileTheStoresAreSearchedStays` in internal/fleet.

## Cost

None.
