# Full disks passed for an outage of the origin

Seen by an independent test on real processes, by a model, and then shown in the fault simulation.

## How it showed

Every site's file system was full before its quota. A chain stayed at its second link for 14 minutes.

## Cause

A plan of which most sites have filled nothing waits 10 minutes for the origin. The leader could not tell that they had no room, which only going on would have made.

## Fix

An access point reports that it has found its disk full, and such a one is no sign of an outage.

## Cost

One more optional field in the report. With access points of an earlier release the leader waits as before.

## Test

`TestFullDisksAreNotTakenForAnOutageOfTheOrigin` in internal/sim/faultsim, which failed before.
