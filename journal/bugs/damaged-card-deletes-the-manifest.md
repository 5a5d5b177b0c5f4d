# A damaged card deleted the sound manifest

Found by an independent test of views and players on real processes, by a model.

## How it showed

One bit flipped in a synopsis that a site kept for leases. With the origin away, the film could no longer begin.

## Cause

Deleting the manifest was the way to have both fetched again.

## Fix

The damaged file is emptied, and an empty file has both fetched again.

## Cost

None.

## Test

`TestADamagedItemIsNeverGivenAndCountsAsLacking` in internal/offer/manifestdir, which failed before.
