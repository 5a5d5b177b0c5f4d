# A long command gave up at an election

Found by an independent test of the operator's tools.

## How it showed

`aps revoke` of 30,000 sites had worked for 17 s when the leader was killed. It exited 1 at once, half done.

## Cause

A call's 15 s of patience ran from its start, so its own work used them up.

## Fix

A try on which a node has worked for over half of the patience renews it, at most twice. Renewing at each word of progress would never end on a node that works and then fails.

## Cost

A long command that can't succeed is tried for longer before it says so: with three renewals, one that had failed in 20 s outlasted a tester's wait.

## Test

`TestALongCommandOutlastsSomeElections`.
