# A purge spared a held version that a restore had lost

Found by an independent test of the tablet.

## How it showed

A tablet played version 2. The origin was restored to version 1, and the title was purged. The tablet looked it up, gave 404, and still played version 2 at its old URL.

## Cause

The tablet went by version numbers alone, and the purge named version 1. Servers void such passes by their era.

## Fix

When a look-up in a later era shows that a purge has left no version, or only the live one, the tablet notes that era. A view whose pass is of an earlier one is then refused, unless its manifest has been live since.

## Cost

One optional field in the spool's `purged`. For such a title, each chunk of a version that is not live costs a check of its pass.

The tablet can't tell when the purge was made. So if a restore goes back to a time at which the title stood purged, a view of the version that it lost ends at the title's next look-up.

## Test

`TestAPurgeCoversAHeldVersionThatARestoreHadLost` and `TestAPurgeAfterARestoreSparesTheHeldVersionThatIsLive` in tablet.
