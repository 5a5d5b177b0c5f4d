# A restore of one version let a purged later one play

Found by an independent test of [an earlier fix](held-film-plays-after-its-purge.md).

## How it showed

A tablet refused the purged version 2, which it held. The origin was restored to version 1, which the tablet opened. Version 2 then played at its old URL, even after another purge.

## Cause

Any live version with a low number made the tablet forget the title's whole purge.

## Fix

The highest purged number is never lowered. A manifest that a look-up has shown as live since is excepted, until one shows its number as purged.

## Cost

A view of a replaced version stays ended if a restore undoes its purge.

## Test

`TestARestoreBringsBackOnlyTheHeldFilmThatIsLiveAgain` in tablet.
