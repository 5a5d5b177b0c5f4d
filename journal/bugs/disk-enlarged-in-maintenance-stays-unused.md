# A disk that was enlarged in maintenance stayed unused

Found by an independent test of rollouts and repair on real processes, by a model.

## How it showed

A site came back early with four times the room, and a title was withdrawn before its event ended. No plan ever filled the disk.

## Cause

The withdrawal's plan left the site out, but saved its new size as planned for.

## Fix

A plan keeps the old size of a grown disk that it leaves out.

## Cost

None.

## Test

`TestADiskThatGrowsInMaintenanceGetsItsPlanAfterwards` in internal/rollout, which failed before.
