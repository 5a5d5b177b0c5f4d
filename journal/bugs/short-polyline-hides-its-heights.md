# A short polyline's heights went unnoticed

Known from [an earlier fix](polyline-with-heights.md), by a model.

## How it showed

Of made-up routes with heights, 16% of those with 6 positions were misread, and 4% of those with 12.

## Cause

The tablet judged by how a route turns, and no such rule can be exact.

## Fix

A code that can be read with heights is refused unless the caller says `heights`, as the manual already asked. Both rules about turns are deleted.
Keeping them for long routes was weighed: they miss under 1% from 30 positions, but not none.

## Cost

A caller who never says `heights` has a third of its flat routes refused, with the remedy in the answer.

## Test

`TestNoPolylineHidesItsHeights` in internal/model/atlas, which replaces the tests of those rules, and `TestTheCallerSettlesWhetherAPolylineHasHeights` in tablet.
