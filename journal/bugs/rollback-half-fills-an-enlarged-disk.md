# A rollback left an enlarged disk half empty

Seen once by an independent test of the fleet, by a model, and then repeated in the fault simulation.

## How it showed
A site's disk was doubled, and a plan filled it. A rollback to the plan before left it 27 copies, where others had 54, under `settled`. It stayed so until the next plan.

## Cause
A rollback gave the site its earlier share, and recorded that as made for today's disks. Earlier plans kept no sizes, so nothing could tell.

## Fix
An earlier plan keeps its disks' sizes where they differ from the next plan's. If one has grown since, the rollback fits all shares to today's disks, as it does after a retirement.

## Set aside
Recording the earlier sizes for the rollback: a plan would have followed, and undone it. Fitting only the grown disk: the market may deal its only copies to another site.

## Test
`TestARollbackFillsADiskThatWasEnlargedSinceItsPlan` in `internal/faultsim`.

## Cost
Up to two more bytes of state for each access point and earlier plan. Such a rollback takes about as long as a plan, and is no longer exactly the earlier one.
A plan that an earlier release put among the earlier ones has no sizes, and is gone back to as before.
