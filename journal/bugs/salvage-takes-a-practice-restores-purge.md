# A salvage deleted a film that had been purged only for practice

Found by an independent test of restores, on real processes.

## How it showed

A backup was restored for practice as if for real, a site followed it, and a film was purged there. The real origin was salvaged into a later era, and deleted the film.

## Cause

Every earlier era of a cluster is merged, and a merged purge deleted.

## Fix

`restore` must be told which it is. One that is told wrongly now only has the title [held](../held-titles.md).

## Test

`TestHandBacksFollowTheModel`, whose salvages and rollbacks hear other branches.

## Cost

None.
