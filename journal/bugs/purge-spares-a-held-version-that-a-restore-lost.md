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

My first form took any purged title in a later era for such a purge. An independent test showed that one from before the backup then ended a sound view. So the purge must be new to the tablet, or the look-up must say that it was made in this era. That is one more optional field, which c202f09c ignores.

## Test

`TestOnlyAPurgeSinceARestoreCoversWhatThatHasLost`, `TestAPurgeCoversAHeldVersionThatARestoreHadLost` and `TestAPurgeAfterARestoreSparesTheHeldVersionThatIsLive` in tablet.
