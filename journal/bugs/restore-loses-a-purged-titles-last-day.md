# A restore lost the last day of a title whose purge had left the list

Found by reading.

## How it showed

A title is given a last day and purged, the purge leaves the list, and a backup from before both is restored. Published again, it played beyond its licence.

## Cause

A purged title's dates leave the list with its purge.

## Fix

Such a title is held as forgotten, and neither a publish nor `let-back` takes it without `--until`. A title that the backup lacks altogether is as one that was never published, and has the dates that its publisher gives: to know more, the list would have to name every purged title for good.

## Test

`TestAPurgeHoldsAfterItHasLeftTheList`

## Cost

One more flag, for backups that are over 10,000 purges old.
