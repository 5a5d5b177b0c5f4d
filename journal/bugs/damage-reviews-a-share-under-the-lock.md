# Damage and a full disk had a share reviewed under the site's lock

Found by a model that read the holder, while it fixed [the same for orders](join-waits-for-a-review.md).

## How it showed

Each damaged chunk, and each fill that met a full disk, compared all copies with three shares under the lock that joins and pings take. So did a save during which either happened.

## Fix

The holder no longer reviews by itself. A loss changes the ledger's sums at once, one chunk at a time, so that no report calls a share whole that isn't. The queue and the surplus wait for a review,
which is a `Work` of its own and runs without the lock. What changes during a review is counted into its result, and makes another due. Nothing is filled or collected until then.

Keeping the whole ledger stale until the review would have been shorter. But a site would then report ready with a pending copy lost, for as long as its keeper waited for the disk.

## Test

`TestDamageAndAFullDiskLeaveTheReviewToTheCaller`, `TestALossDuringAReviewIsReportedAtOnceAndReviewedByTheCaller` and `TestATabletJoinsWhileDamageIsReviewed`.

## Cost

A lost copy is asked for after the keeper's next turn. When a whole disk has been unreadable for a minute, and when it is back, every copy is still counted under the lock. The site offers none at those times.
