# A new atlas lost the tablet's place on its route

Found by a model that read the code, in an independent test of the clients.

## How it showed

A vehicle was on the way back along a street, with two sites ahead. A new timetable came, and the tablet expected the turning point again.

## Cause

The route was traced anew, and the place was the first at which it came by the site in range.

## Fix

The place is carried over by the last site behind that both lists have, and by how often the route had come by it. An index would not do, since a new atlas may add or drop sites.
A route that is set again still begins anew: at a terminus, that is what its sender means.

## Cost

None.

## Test

`TestANewAtlasKeepsTheTabletsPlaceOnTheWayBack` in tablet, which failed before.
