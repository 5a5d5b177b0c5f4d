# One claim added a month of viewing time

Found by an independent test of keys and revocation, by a model.

## How it showed

`shared-tablet-credential`: one request with a tablet's credential added 31 days to a title that nobody had played, in a cluster that was seconds old.

## Cause

A claim was bounded only by a month for each entry, and the ledger knew neither who sent it nor how old its meter was.

## Fix

Viewing is counted no faster than it could have happened. A meter has an allowance that grows from when the origin first heard of it. So has each credential that claims come under, since a new meter costs nothing.
A statement that is ahead of either is not refused or cut: no receipt covers it, so the tablet keeps it and sends it again. The day in a meter's mark carries its wait over to the next leader.

## Tried and left

These were weighed, and not built. Cutting a claim down loses the time of a tablet that was offline for weeks. A bound by the cluster's age stops nothing after its first month. A bound for each tablet's
name needs access points to report names, which they must not, and fails for a shared credential.

A claim that could have been true still counts. It has the bytes of an honest one, so only revoking the credential ends that.

## Test

`TestATabletAddsNoMoreViewingThanCouldHaveBeenWatched` in internal/fleet, and internal/viewing/allowance_test.go.

## Cost

More than 12 hours from one run of a tablet may be counted hours later. The leader keeps a time for each meter and credential in memory. No format changes.
