# Each silence began a latecomer's wait anew

Found by an independent test of [the fix for lost chunks](restore-drops-the-last-copies-of-a-lost-chunk.md) on real processes, by a model. That fix caused it.

## How it showed

A site of c202f09c was down for a restore's switch, and the backup lacked a chunk that no site had. The site returned, and was silent for 8 s in every 150. After 8 minutes it still had no order, where 5 are promised.

## Cause

The desk counted the 5 minutes from the site's last return.

## Fix

It adds up the time for which the site has been up as a latecomer. An outage does not count, since the site can't be asked then. Counting only the gaps between reports would never end for a site that is heard once between silences, so the time until it is declared down counts too.

## Cost

One comparison for each report. Each origin node counts for itself, in memory, so a site that moves to another node, or whose node restarts, waits anew there. Meanwhile the status says that the site takes no orders.

## Test

`TestSilencesDoNotBeginALatecomersWaitAnew` in internal/rollout.
