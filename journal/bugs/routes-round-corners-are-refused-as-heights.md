# A route of corners passed for one with heights

Found by an independent test of the latest fixes to the inputs, by a model.

## How it showed

`routes-round-corners-are-refused-as-heights`: one in four flat routes of 6 positions in a street grid got 400.

## Cause

Sharp turns were the sign of a misreading, and every corner is one.

## Fix

A route that turns within 20 degrees of a right angle at every position is flat.

## Test

`TestARouteOfCornersHasNoHeights` in internal/atlas.

## Cost

It is still a judgement: a short route with both corners and other bends can be refused.
