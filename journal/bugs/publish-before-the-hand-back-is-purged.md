# A film that was published before the hand-back was purged by it

Found by an independent reader, and with a last resort by an independent test on real processes.

## How it showed

After a restore, and before any site had handed its list back, the operator published a cut that had been purged since the backup, or ran `last-resort`. That was acknowledged, and the hand-back then deleted the title.

## Cause

The new version got a lost number, and so the tracks of a purged version. A last resort was purged with its original.

## Fix

A restored origin takes no new version and no claim until it opens, and the commands wait a minute for that. If a site is later still, the title is [held](../held-titles.md), and comes back under a free number.

## Test

`TestNothingIsPublishedBeforeTheHandBackAndALateOneDeletesNothing` and `TestARemakeBeforeTheHandBackOpensNothing`

## Cost

An origin whose sites are slow to return needs `roadside reopen` before it can be given its lost titles.
