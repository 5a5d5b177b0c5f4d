# An access point confirmed a takedown that its disk had refused

Found by a review of the known issues.

## How it showed

A site whose disk was read-only enforced a purge, and confirmed it. After a power cut it had forgotten, and honoured passes until it reached the origin. A revocation asked no site for its word at all.

## Cause

A site reported the version that was in force, from memory.

## Fix

It reports the version that both copies on its disk have. If its last write failed, it says so, and the command names it at once. `credentials revoke` and `aps revoke` wait and name as `purge` does.

Nothing can make such a site remember through a power cut. It is now one of those that the operator is told of, like a site that is off. A tablet confirms nothing, and is no different from one that was off.

## Test

`TestASiteConfirmsOnlyWhatItsDiskHas` in internal/rollout/fleet, and `TestWhatNoFileCouldNoteOutlastsARestart` in internal/api/withhold.

## Cost

A revocation's command takes about as long as a purge's, once there are access points. Both take 20 s while the disk of one that is up hangs.
