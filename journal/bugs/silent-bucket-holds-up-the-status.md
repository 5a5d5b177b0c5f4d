# A leader whose bucket is silent holds up the status

Found by [an independent recorded check](../eighth-check.md). It is open, and c202f09c has it too.

## How it showed

The leader's link to the bucket went silent, and a title was published through the other nodes. Those gave no status, and took no fleet command, for about 18 s.

## Cause

The check of the bucket that ends a lead may take 15 s. What the status waits for meanwhile was not traced. No fix has been tried.

## Test

`TestKnownIssueALeaderWhoseBucketIsSilentIsSlowToGiveWay` in internal/rollout/fleet shows that wait.
