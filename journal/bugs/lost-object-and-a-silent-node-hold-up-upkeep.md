# A lost object and a silent node hold up healing and purges

Open. Found by an independent fault test: with one chunk lost everywhere and one node paused, each other heal and purge took 13 to 76 s.

## Cause

A keeper heals and sweeps in turn. Each round asks every node for the lost object again, and waits a minute for one that is silent.

## What a fix needs

None has been tried. A short limit on all that the last round lacked would starve healing over a slow link, since that includes what a node that was away still has. Objects whose loss is confirmed should be sought beside the round.

## Test

`TestKnownIssueALostObjectAndASilentNodeHoldUpAPurge` in internal/keep/origin.
