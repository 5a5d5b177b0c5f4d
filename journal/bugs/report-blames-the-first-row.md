# Vehicles that meet no site were charged to the first row

Found by an independent test of the planning tools, by a model.

## How it showed

In a city of 40 sites where a fifth of the vehicles met none, whichever site stood first in `aps.csv` was the worst stretch, in the worst district, and got the twin of "a quarter more access points".

## Cause

A vehicle's stays began at access point 0, and one with no contacts never left it.

## Fix

Such vehicles are tallied as `uncovered`, which the report and `sim` show. They still use the cellular of the first row's district, as the scenario's format says.

I expected that to settle it. The chunks that were due then agreed, but reversing the rows still moved the east's late chunks from 33 to 20 of 2,659: the planner and the simulator break ties and seed their draws by a site's number.

| option | outcome |
| --- | --- |
| Sort in every load | Left: `roadside load` registers sites in the rows' order, and tablets' routes use those numbers |
| Sort in `report` alone | Left: its figures would no longer be those of `sim` |
| `plan`, `sim`, `compare` and `report` number sites by name | Chosen. Shorter names come first, so generated cities keep their order and their figures |

The log's `holds` rows still go by row. A placement that an earlier release stored by row is run by row.

## Test

`TestTheOrderOfSitesChangesNoFigure` in internal/cli.

## Cost

The figures of a city whose rows were in no such order move once, as with another seed. The order of the other tables can still move figures by as much.
