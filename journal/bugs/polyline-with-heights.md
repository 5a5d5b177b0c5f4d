# A polyline with heights was read as pairs

Found by an independent test of the planning tools and their inputs, by a model.

## How it showed

`polyline-with-heights`: a tablet answered 200, with sites that the route doesn't pass.

## Cause

The code doesn't say how many numbers a position has. Both readings give a course of plausible length, so lengths can't tell them apart.

## Fix

Turns can: the wrong reading mixes the axes up. A polyline is refused if it turns sharply as pairs, and under half as much as triples. This is a judgement, and no proof:
the test has its rates on made-up routes. It misses about one route in six at 6 positions, one in 25 at 12, and hardly any from 30. It can't judge fewer than 4.

No rule can be exact: the code of a route with heights and an even number of positions is also the code of a flat route, so some pair of the two is always confused.

So the caller can now say: `"heights": true` or `false` is taken at its word, and the refusal names it. That ends the false refusals, and lets a route with heights be followed at all. To demand it of every code that reads both ways would refuse a third of ordinary routes, and a misread route only misleads the forecast.

## Test

`TestHeightsAreToldByHowARouteTurns` in internal/atlas, and `TestTheCallerSettlesWhetherAPolylineHasHeights` in tablet.

## Cost

Under 1% of made-up flat routes of 6 positions are refused too, until the caller says `"heights": false`. GeoJSON has no such doubt.
