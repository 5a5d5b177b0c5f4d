# A site with an older list, heard first, deleted a film or closed one

Found by an independent test of restores, on real processes. The lifted withdrawal was known from the design.

## How it showed

A title whose synopsis had been mended was deleted, if a site that had missed the purge was heard first. In the same order, a withdrawal that had since been lifted came back, and the next routine purge took the film.

## Cause

The note that saved the film was added to an entry with no new stamp, so the stale copy displaced it. And a merge never opened anything, not even what it had closed itself.

## Fix

There is no such note: a purge [holds the title](../held-titles.md) by itself. A hold whose only reason is a withdrawal ends when a later word lifts that, so both orders end alike.

## Test

`TestAWithdrawalThatWasLiftedClosesNothingWhicheverSiteIsHeardFirst` and `TestHandBacksFollowTheModel`

## Cost

None.
