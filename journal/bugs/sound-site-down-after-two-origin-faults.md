# A sound site was down for seconds after two faults at the origin

Found by an independent test of the origin, by a model.

## How it showed

All origin nodes were off for 8 s. Soon after they were back, a follower's disk hung for 10 s. In 2 of 9 trials a sound access point was then `down` for up to 3 s. No repair began.

## Cause

By the code: a node that has fallen behind in etcd sends its access points to the others, and its summaries still reach the leader. They didn't say whom it had sent away. The first fault had lengthened the agents' pauses to up to 12 s, and the leader waits 7.

## Fix

The node names each host that it sends away, as it does those that it has no room for. The leader then doubts that silence.

## Test

`TestANodeTellsTheLeaderWhomItSendsAway` in internal/fleet.

## Cost

A site that dies just as its node sends it away is known to be down about 35 s later.
