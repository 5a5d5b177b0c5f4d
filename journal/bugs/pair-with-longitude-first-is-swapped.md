# A `geometry` of `[lon, lat]` was read the other way

A lead of an independent test of the planning tools, by a model.

## How it showed

A list with such a column put its sites elsewhere on Earth.

## Cause

Every pair without `POINT` was read with its latitude first.

## Fix

A pair in square brackets, or with only a space, is refused unless its heading gives the order. Both orders are in use, so it is not guessed.

## Test

`TestAPairThatMayHaveItsLongitudeFirstIsRefused` in internal/importer.

## Cost

A `geometry` of `[lat, lon]` is refused too.
