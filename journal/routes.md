# Routes from coordinates and lines

**The problem.** A known route was a list of access point indexes. A navigator has a polyline, and a bus has a line number.

| where coordinates become access points | for and against |
| --- | --- |
| at the origin, on request | Not built. The fewest bytes for one route, but each change of route needs the network, and the origin would see where every vehicle is going |
| at the access point | Not built. It needs no backhaul, but 12,000 small machines would each keep the city's index in memory |
| **on the tablet, from one small blob** | Chosen. It travels and is cached like any blob, and only tablets that have a route fetch it |

**Size.** Positions are rounded to 0.0001 degrees and stored as differences. A line is stored as the access points that it passes, and not as its shape.
12,000 sites in no order take 59,004 bytes, and 125,711 with 600 ways of 15 km: a twenty-fourth of one chunk. That was too little to be worth
splitting by area. Opening it and following a course of 42 km took 26 ms on one core of a busy server.

**What rounding costs.** 2,000 vehicles drove through a made-up city of 3,000 sites, and made 489,671 contacts under the importer's rule. The lists from
their courses had 99.98% of those in order with exact positions, and 99.95% with rounded ones. Both sides use the same rule (stay until out of
100 m, then join the nearest), so this measures the rounding and the stepping alone. A real radio will differ more, and nobody has measured how much.

**Keeping the place.** `fetch.Trip` looks only 8 access points ahead, which suits a list that begins at the vehicle. A line is set in mid-journey, is
kept for the next run, and may come back along the same street. So the tablet searches the whole list: first just ahead, then just behind, which
moves nothing, then anywhere.

**Routes that were misread.** Each of these got a 200 and a wrong list: the parts of a `MultiLineString` that don't join (a feed converter writes a line's
patterns so), a `null` longitude, which Go reads as 0, a leg whose type is misspelt, a polyline whose backslashes were escaped twice, and a
`route_id` that is another line's name. The limit of 1,000 km had seemed to cover wild positions, but longitude 0 is only 714 km from 10 degrees east
at latitude 50. So a step may now be 50 km at most. A polyline with heights can't be told from one without: read as triples, any short
route also gives a plausible course. Its [turns](bugs/polyline-with-heights.md) mostly tell.

## How lines and the atlas are made

With `roadside lines`, the timetables' lines replace the origin's, for tablets' [routes](../docs/tablet.md#routes). Each takes its usual course of the coming week, and trips that have ended don't count. A shape that is drawn the other way is turned round, and one that misses its stops gives way to them. A route that hasn't begun adds only its new headsigns to an earlier one with its name, and its `route_id` or most of its stops. Any other `route_id` that several timetables have gets each one's number, as in `2/r7`. Run it again when the timetable changes. They follow changes to the access points by themselves.

The tablet takes the access points within 100 m of the course. It finds its own place among them, so a whole line may be set in
mid-journey, and holds for the next run the same way. For this it downloads the **atlas** of sites and lines over the radio, when it
is first given a route, and asks every 10 minutes whether it has changed. An atlas of 12,000 access points in no order is 59 kB, and
126 kB with 600 ways of 15 km (`go test -v ./internal/model/atlas -run ACitysAtlas`). It is not signed: a false one misleads only the forecast.
