# The status was settled just after a site was revoked

Found by an independent fault test.

## How it showed

After `aps revoke`, `status --wait` returned at once with a green `settled`. The repair came 11 s later.

## Cause

A revocation only ends the site's stream. The leader learns of that as of any death, after 7 s of silence.

## Fix

The status is not settled while a revoked site counts as up. So `--wait` returns after the repair, also if another node took `credentials revoke`.

The site is still counted as up for those 7 s, like any that has just stopped. Telling the leader's state machine at once would have been a new way for a site to go down, and was not tried.

## Cost

A settled status looks each site up among the revocations. That was not timed.

## Test

`TestAFleetIsNotSettledWhileItCountsOnARevokedSite`, which failed before.
