# Maintenance put every other repair off

Found by an independent comparison of the promises with earlier ones. While any site was announced as away, the bulk of every repair waited, for up to two days. A city with daily works would so leave a dead site's later chunks short most of the time.

## Cause
The planner knew only who was down. To spare the absent sites' later chunks, the leader had to put off the whole stage.

## Fix
The planner is told who is awaited, and counts their planned copies of later chunks as there. The bulk runs after the usual grace period, and again when one of them overstays. Until then the stage stays `grace`, and no end of the repair is recorded.

Simpler was to stop waiting once any other site is lost. But a large city always has a dead site, so every absence would then move its bulk.

## Cost
One repair plan every 5 minutes during maintenance, which usually finds nothing to do.

## Test
`TestAnotherLossIsRepairedInFullDuringMaintenance`, in internal/sim/control. The lost site's 4.5 GB are asked for 76 s after its loss. Before, none was in the 50 minutes of the absence.
