# A lower age limit waited for no lease

Found by an independent test of the core on real processes, by a model.

## How it showed

`settings set age-limit=12` exited 0 at once. Five seconds later a tablet at a site that was cut off began a film rated 18, by its lease.

## Cause

A lease carries the settings, but only the catalogue's commands waited for leases. This one is the fleet's.

## Fix

It is acknowledged in the same place as those. The leader remembers when the leases with a higher limit end, so a command that is given again waits for the rest, and one that raises the limit later doesn't wait.
A new leader can't know what the last has just done, so it counts a term from its election.

A lower cap on cellular doesn't wait. It bars no view, and has always reached tablets in its own time.

## Cost

With leases on, that command takes a term.

## Test

`TestOnlyALoweredAgeLimitWaitsForLeases` in internal/cli, which failed before.
