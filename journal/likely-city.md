# An import assumes the likely city

**Problem.** An independent trial imported one bus line with 20 seats, and the report said 0.04% late. With 8,000 titles and street radios it was 29%.
The import made up two titles for every three sites, which suits a generated model of a whole city, whose disks shrink too. An imported site keeps its 200 GB, so
a pilot's catalogue fitted on each disk. Every contact also had a full, steady signal. The report's page warned of the first, and the command's own output of neither.

Liverpool's route 14 (73 proposed sites, 8 buses, 20 tablets in each) showed the same:

| assumed | late |
| --- | --- |
| before: 48 titles, ideal links, one picture size | 2.1% |
| now: 8,000 titles, street links, four sizes, 30% resumed views | 59.7% |

A smaller picture counts as late. Porto Alegre, with 3,217 sites and one tablet to a bus, goes from 0.26% to 1.06%.
Without upgrades, on three shared cores, the line's report takes 15 s in place of 4, and Porto Alegre's 63 s in place of 32.

**Choice.** What the files don't say comes from the street city, in `Physics.OnStreet` and `traffic.Signals`, which the generator uses too.
`scenario.Assumed` reads the assumptions off the scenario, and both commands print them.

| option | why not |
| --- | --- |
| Only warn | The figure is what gets copied into a plan |
| Store the import's notes, and have the report repeat them | They go stale when `city.json` is edited, and a generated city has none |
| Leave `--physics` on the reference values | A file that gives only a backhaul would bring ideal radios back |
| Make `roadside city` a street city by default | It makes the workloads of benchmarks and drills, and forecasts nobody's city. The report warns of its ideal radios, and its files are the same bytes as before |

The street's figures are still our expectation, and not a measurement.
