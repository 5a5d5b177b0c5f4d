# `sim --from` took another city's placement

Found by an independent test of the planning tools and their inputs, by a model.

## How it showed

`sim-from-takes-another-citys-placement`: a city of the same size took it, and sorting `aps.csv` shuffled the shares.

## Cause

A placement gives shares by index, and its file did not say whose they were.

## Fix

The file begins with a digest of the sites' names and positions, in order. Any other is refused.

## Test

`TestAStoredPlacementFitsOnlyItsOwnSites` in internal/cli.

## Cost

An earlier release can't read the new file. Its own files still open, with a warning, since they can't be checked.
