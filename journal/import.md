# From an operator's files to a scenario

**One path for all traffic.** Timetables, traces and made-up trips all become timed paths, and one piece of code turns paths into contacts
and proposes sites from them. Sites are picked greedily from 20 m squares, by how many vehicles pass, and not from the road graph. So
they need no map, and work for railways too.

**History is the hour before, not the day before.** A timetable is the same every weekday, so yesterday's hour would hand the planner
the very trips that it is scored on.

**PBF.** `paulmach/osm` was the first choice. Wherever cgo is on, it links zlib through pkg-config, so `go run` would fail on a machine
with gcc but without zlib's headers. The pure Go `qedus/osmpbf` could not be fetched. Nodes and ways need only a small part of the format,
so `internal/osm` decodes that on `protowire`. GTFS is read with our own table reader, so that feeds get the same tolerance and the same errors.

**Putting stops on a shape.** Porto Alegre's buses have times only at the first and last stop, so every other time comes from the
distance along the shape. Of its 201 shapes:

| method | fails on |
| --- | --- |
| the nearest point for each stop | 49: a later stop lands before an earlier one |
| the nearest point after the previous stop | 4: it jumps ahead to the return leg, and the stops end up over 200 m off on average, where the next method fits |
| least total distance, in order, by dynamic programming | none that the others fit |

**A wrong first version.** Views began during a vehicle's drive, but nothing ended them with it. The first report for Porto Alegre gave a late
share of 18.5%, and twice the disk made it 19.7%. Its map showed why: 3,120 access points were under 1%, and the 83 above 25% were at the
ends of lines, where passengers watched on in buses that no longer existed. Views now end with the ride, and the bus network's late share came out at 0.14%
(the tablet's logic also changed between the two runs, and the first had the railway too).

**Wild GPS fixes.** Dropping each fix that is too far from the last fails when the first is the wild one. Starting again in that case failed
the other way round, which a test caught: a wild second fix displaced a good first. Letting the fix after the two decide fails when a receiver sticks
for several fixes. A trace is now cut at every impossible jump, and whole pieces are judged. That alone let through a fix 6 km off, because the next one,
95 s later, could be reached from it at just under 250 km/h. So leaps that come straight back are taken out first.

**Checked against the GTFS reference** (`gtfs/spec/en/reference.md` in google/transit): times may pass 24:00 and belong to the service day;
only a trip's first and last stop need times; `stop_sequence` need not be consecutive; `end_date` is included; a frequency's `end_time` is not a
departure; a block is one vehicle within a service day.

**Generated cities.** With avenues of 50 km/h and streets of 30, a 12,000-point city had a mean contact of 11 to 12.5 s, against 17 s in the
reference scenario: nearly all trips took the avenues. At 35 and 27 km/h it is 15 s. Generated cities still have almost no gaps in coverage (0.5% of the
time, against 9%), so use `--gaps` for a harder one.

**Wild positions.** One point of a shape at 0,0 made the import propose sites on the way to the Gulf of Guinea, and the plane was centred on
whichever position came first. The planner scaled longitudes by its first access point in the same way.

| option | why not, or why |
| --- | --- |
| drop 0,0 and a list of known placeholders | misses a lost sign, a lost half and a wrong digit |
| drop all beyond a fixed distance, or a percentile | no distance suits both a town and a regional railway, and a percentile drops true places from a clean file |
| grow outward from the median place, up to the first wide empty ring | chosen: it drops nothing from a file without such a ring |

The median is of distinct places, since a tracker without a signal may write its placeholder more often than all true positions together. A ring
alone would drop a second town, or the far end of a coach line, so company and the timetable can vouch for a place. Inside the city only the
neighbours along a line show a position to be wrong. On the maps of Porto Alegre, São Paulo, Porto, Bautzen and Campo Grande, five timetables and
Liverpool's bus traces, none of these rules drops anything.

**Choosing columns by their values.** The first heading that matched made `device`, a model's name, the client, and `Name`, a park, the access point. No order of
headings is right for all files: `mac` is the client in one log and the access point in the next. So all candidates are read, the first whose values
can do the job is taken, and the import says which. Digits are the opposite case: `160030` may be a time of day or seconds, so it is refused when the whole column looks like the first.

**Fewer sites for Porto.** With 100 made-up vehicles, its map gave 5,214 sites before the rules for buses and cars changed, and 4,343 after. I suspected lost roads, but
it has 305 more. Any change to the graph draws other trips. Seeds 1 to 10 give 4,247 to 5,686 sites before (mean 5,080), and 4,343 to 5,663 after (mean 4,935).
From road tables, which the rules don't touch, both give 5,158.

## The rules for wild positions and roads

These hold at be947ec.

| position | what happens |
| --- | --- |
| empty, 0,0, or not on Earth | dropped. A file that is mostly not in degrees of WGS 84 is refused |
| beyond an empty ring around the city, as wide as the city's radius plus 20 km | dropped, unless three or more lie together within 200 km, or a timetable reaches the stop in time |
| in a trace, shape or road, a leap of 1 km or more and straight back | dropped, unless the shape has a stop there, or the vehicle would need under 70 km/h |
| a stop that its trip can't reach in time, at 150 km/h on roads or 400 otherwise | the call is dropped |
| in `nodes.csv`, a junction much farther from its neighbours than its roads are long | dropped, with its roads |
| latitude and longitude swapped, where the map shows it | a few fixes or stops are dropped. More, or any access point, are an error |

PBF or XML, plain, `.gz` or `.bz2`. A way is kept in each direction in which a car or a bus may use it. The most specific tag counts (`motorcar`, or
`bus` and `psv`; then `motor_vehicle`, `vehicle`, `access`), also for `oneway`, and so do bus lanes against the traffic and bans with `:forward` or `:backward`. Pedestrian streets, tracks and
paths are kept only where a tag opens them, and driveways and parking aisles only where one opens them to buses. Turn restrictions and conditional tags are ignored.

## Times for Porto Alegre

These are six runs on an idle 32-core AMD EPYC machine, when the report had three of its six runs for upgrades.

| command | seconds |
| --- | --- |
| `roadside import poa --map poa_osm.pbf --gtfs poa_eptc.zip` | 0.6 to 0.8 |
| `roadside plan poa` | 2.4 to 2.8 |
| `roadside sim poa` | 7.5 to 8.7 |
| `roadside report poa` | 33 to 38 |
| all four | 44 to 50, and 160 to 187 of CPU |
