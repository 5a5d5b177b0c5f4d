# A leader whose bucket is silent holds up the status

Found by [an independent recorded check](../eighth-check.md). c202f09c has it too.

## How it showed

The leader's link to the bucket went silent, and a title was published through the other nodes. Those gave no status, and took no fleet command, for about 18 s.

## Cause

The status reflects every publish that was acknowledged, so the leader must first read the new title's manifest, and it asked only the bucket. The check of the bucket that ends a lead may take 15 s.

## Fix

A node whose disk is slow already asked its peers after a second. With a bucket it had no peers to ask, since they have no copies. But they have other links, so now it asks them too.
That is for manifests and placements, and not for the chunks that sites fetch. A bucket that is slow for all gets up to two more reads of each that takes over a second.

## What is left

A command that stores something in the bucket, such as a placement or a list of sites, still waits until another node leads.
Ending the lead after a few seconds was not built. A bucket that is slow for all would pass the lead round, unless the leader raced its own read against a peer's, and that needs a new call between nodes.

## Test

`TestALeaderWhoseBucketIsSilentStillKnowsOfNewTitles` in internal/rollout/fleet keeps the leader from giving way. Before, no status came in 90 s. Now the whole test takes 4 s.
`TestKnownIssueALeaderWhoseBucketIsSilentIsSlowToGiveWay` shows what is left.
