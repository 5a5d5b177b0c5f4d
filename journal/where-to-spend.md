# Where to spend

**Problem.** On Porto Alegre with 1,000 sites, 9.5 of the 11.9 points of late chunks were out of range of any access point, and the report advised larger disks, which gain 0.3.
It could do no better: a scenario had contacts but no positions, so its "more access points" stood beside the old ones. The import's own siting, busiest road first,
goes on filling corridors on which views have minutes of film in hand already.

**Choice.** The import keeps the vehicles' paths. The report chooses greedily in a fluid model, and simulates only the whole purchase.

| option | why not, or why |
| --- | --- |
| a simulation for each place | 16 s of processor each, for some 20,000 places: days for the first site. Not tried |
| a site where most chunks are late | a site must come before the gap, and the hundred best would stand side by side. Not tried |
| the model's own gains as the forecast | it knows nothing of the planner, staging or joining's cost. Not tried: a simulation for each purchase is cheap enough |
| a buffer for each view, filled in range at the rate that radio, backhaul, crowd and the title's copies allow | chosen. It has no fitted constant, and spaces sites as far apart as a buffer lasts |

Points of late share gained by 100 more sites, with the report made on seed 7 and the city imported again with seed 8:

| city | busiest roads first | predicted | simulated |
| --- | --- | --- | --- |
| São Paulo, the scenario's own views | 0.62 | 20.09 | 20.50 |
| Porto Alegre, the same | 1.53 | 7.30 | 6.62 |
| Porto Alegre, 16,000 views dealt anew | 1.53 | 7.18 | 6.62 |

I took the gap in Porto Alegre for a choice that fits the run's own views, and dealt them anew with other titles and starts. That took off only a sixth of the gap, and
gained nothing: the rest is chance, and on seed 1 the gap has the other sign. It stays, since it also bounds the model's work in a large city.

[Seed 1](../docs/performance/import.md#where-to-spend) has sites and tablets within 9% of the forecast. **Disks and backhauls miss the aim of a fifth,** in 8 of 12 runs. They
gain 0.06 to 0.44 points there, and one set of views gains up to twice what another does, so no single forecast could be within a fifth of all. The error is at most 0.21 points.

**Cost.** For 10,000 made-up vehicles on Porto's roads, paths take the scenario from 86 to 377 MB, and the import from 0.8 to 1.1 GB of memory. Only the report reads them.

**What is left.** Averaging several sets of views would steady the small gains, at a run each. The order of backhauls has been measured only where all of them together
gain 0.2 points. Paths could be thinned or gzipped. New sites are listed, but not drawn on the map.

## How the report chooses

Sites and backhauls are chosen one by one, in a quick model of each view's buffer, and fewer are listed if no more would gain. Each purchase is then planned and
simulated by itself, and the model divides that gain among its sites. [Measured against other views](../docs/performance/import.md#where-to-spend), a gain of under half a point is mostly chance.
A twin takes half of each contact, and shares its site's faults. A month's cellular is that of `--hours` like the scored ones.

## Predicted against simulated

`bench/spend.py` makes the report for a city of 1,000 proposed sites, and then imports and simulates each purchase with other views.
These are points of late share gained, with the report on seed 1 and the other views on seeds 2, 3 and 4. São Paulo is from the same sample data, and Porto Alegre has its trains too.

| | Porto Alegre, predicted | simulated | São Paulo, predicted | simulated |
| --- | --- | --- | --- | --- |
| late share before | 11.5% | 12.4, 11.5, 12.1 | 28.8% | 28.7, 28.8, 28.0 |
| 100 more by `import --sites` | | 1.40, 1.46, 1.96 | | 0.51, 0.33, 0.46 |
| the report's 100 sites | 6.68 | 7.26, 6.72, 6.84 | 19.91 | 20.67, 20.71, 19.92 |
| tablets of 128 GB | 7.35 | 7.64, 7.12, 7.68 | 14.08 | 14.37, 12.93, 12.93 |
| twice the disk | 0.29 | 0.19, 0.24, 0.36 | 0.23 | 0.38, 0.44, 0.36 |
| 100 backhauls of 40 Mbps | 0.12 | 0.09, 0.06, 0.13 | 0.11 | 0.12, 0.14, 0.11 |

The catalogue has only 666 titles, which flatters tablets, and leaves disks and backhauls little to gain.
