# A publish in mid-release replaced the operator's deadline

Found by reading the code, by a model, and then shown in the fault simulation.

## How it showed

A release was started with a deadline of 25 minutes. One more title was published, and the deadline was six hours away.

## Cause

A change to the catalogue begins the steps anew, and every new plan took the origin's default.

## Fix

A deadline records that a command has set it. A plan that replaces such steps keeps it while it has time left, unless its own command names another.

## Cost

One more optional field in the state. A title that comes just before that deadline gets most of its copies in the rest.

## Test

`TestAPublishInMidReleaseKeepsTheCommandsDeadline` in internal/sim/faultsim, which failed before.
