# A restore deleted films that had only been replaced

Found by an independent test of restores, on real processes.

## How it showed

After a backup, a film was published again and a routine purge took the old version. The restored origin then deleted the whole title, if the new version had mended subtitles, had a new rung listed first, or had put the same film back after a wrong file.

## Cause

The origin kept a purged version only if it could make the lost one again from it. That took the same first track, every other track, and an unbroken line of versions. In any other case it took the purge for a takedown.

## Fix

A hand-back now [holds the title](../held-titles.md), and reads, writes and deletes none of its objects.

## Test

`TestAFilmThatWasOnlyReplacedIsHeldAndPlaysOnceItIsLetBack`, with a site that is in time, one that is late, and an earlier restore. `TestHandBacksFollowTheModel` mixes them.

## Cost

One command after a restore.
