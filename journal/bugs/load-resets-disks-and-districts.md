# Loading a city again reset disks and districts

Found by an independent fault test on the real programs, by a model.

## How it showed

A site had been given 1,000 GB, 2 Mbps and a district with `aps add`. A list of names and positions was imported and loaded again, and it was back at 200 GB and 20 Mbps in a made-up district.

## Cause

A scenario did not say which of its values were defaults, and `load` replaced each whole site. `aps add --list` kept what a list leaves out, but it too put an unchanged cell over a later command.

## Fix

The scenario marks made-up districts, and writes each amount that a list gave. The origin keeps a sum of what a list last gave for each field, and takes a field only when that has changed. See [lists-and-commands.md](../lists-and-commands.md).

## Cost

Up to 44 bytes for each site in the roster, and an optional column in `aps.csv`.

## Test

`TestAListUndoesALaterCommandOnlyWhereItHasChanged` in internal/cli, and `TestACitysUsualDiskGoesOnlyToSitesThatHadItsLastOne` in internal/rollout/fleet.
