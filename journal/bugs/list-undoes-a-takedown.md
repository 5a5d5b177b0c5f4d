# A list that was run again brought a purged film back

Found by an independent fault test.

## How it showed

One title of a list failed, and another was then withdrawn and purged. The manual says to run the same command again. That uploaded the purged film anew, with no warning, and exited 0.

## Cause

A publisher guarded only against changes since its own start.

## Fix

A row of a table, or an entry of a folder of titles, is refused if its title is withdrawn or purged. So is one that a restore has lost along with its takedown. The others go in, and the command exits 1. `--bring-back` takes names.

| other way | why not |
| --- | --- |
| Refuse only the very files and row that were taken down | A copy changes the files' times, and a purge keeps no digest of them |
| Let a list of one row through, as a title that is given by itself | A nightly job may have a night with one title |
| A flag for the whole list | It would also undo a takedown that its user has not heard of, such as one made while the list is checked |

## Test

`TestAListThatIsRunAgainLeavesATakedownDown` in internal/publish, and `TestATitleThatARestoreHasLostTellsOfItsTakedown` in internal/keep/origin.

## Cost

A script that brings a title back by a list needs the flag. A nightly list that still has a withdrawn title exits 1 until the row is taken out.
