# A view that began on an outline kept a void pass

Found by an independent test of views and players on real processes, by a model.

## How it showed

The keys were rotated during such a view, and the title was then withdrawn. The view was refused, though its pass had been renewed.

## Cause

The new pass went to the edition that is filed under the manifest's hash. An outline is filed under its own.

## Fix

It goes to every edition of that manifest.

## Cost

None.

## Test

`TestAViewOnAnOutlineGetsItsRenewedPass` in tablet, which failed before.
