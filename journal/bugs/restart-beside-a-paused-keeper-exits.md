# A tablet that restarted beside a paused port keeper exited

Found by an independent test of [the fix for a paused keeper](paused-port-keeper-stalls-a-film.md).

## How it showed

The keeper was paused, and the tablet restarted a second later. The new tablet exited, since the port was taken, and players waited.

## Cause

Only the tablet that had started a keeper could get rid of it. The next one asked it for the port, and gave up.

## Fix

The next keeper sends the last a SIGCONT before it waits for the handover. The kernel names the process that listens at the meeting point, so a keeper that is given that socket now listens on it again.
The signal goes only to a process of the same user that has a keeper's command line.

To kill the keeper would free the port too, but lose the waiting players and their half-sent chunks.

## Cost

One read of /proc and one signal at a restart.

## What is left

No signal reaches a keeper in another PID namespace or a frozen cgroup, nor one of an earlier release that was the port's first. The tablet then exits as before.

## Test

`TestARestartResumesAPausedKeeper` in internal/play/portkeep.
