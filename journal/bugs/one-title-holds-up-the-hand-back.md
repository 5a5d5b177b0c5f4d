# One title held up the whole hand-back

Found by an independent test of restores, on real processes.

## How it showed

On a restored disk with 100 MiB free, no purge or withdrawal was taken back. The origin never opened, and after `reopen` a purged film played.

## Cause

Making a lost version again stored a manifest, which that disk refused, and the rest of the batch waited behind it.

## Fix

A hand-back now [holds the title](../held-titles.md), and reads, writes and deletes none of its objects.

## Test

`TestNodesThatStartWithACopyOfTheListHoldItsTitlesWithNoStore`

## Cost

None.
