# A restore held off commands and repair

Found by an independent test on real processes, by a model.

## How it showed

After a restore on thin backhaul, with room on the disks, a site was killed. No repair was made, and `replan` had no answer for over five minutes.

## Cause

The restored placement had no deadline of its own, so it stayed pending while the disks filled. Repair had always waited for it, and [another fix](restore-activates-what-no-site-holds.md) had just made commands wait too.

## Fix

It is cut down to what is verified after 30 s. While most sites are out of reach, a command is refused with that reason, and does not wait.

## Cost

Where the disks had room, the later placement's copies go before all restored ones are filled. Last copies stay, and repair brings the rest.

## Test

`TestARestoreOnThinBackhaulKeepsNoRepairWaiting` in internal/sim/faultsim, which failed before.
