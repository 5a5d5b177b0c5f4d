# A node that was rolled back could vote twice in one term

Found by a reading of the code, by a model.

## How it showed

Two nodes stand in one term, with equal logs. The third votes for one, and starts again on a disk from just before that. A test that stages those logs got its vote for the other.
If the first vote is still on its way, the term has two leaders.

## Cause

The rule for starting compared logs, and knew nothing of votes.

## Fix

A node that shows its log also gives its term. A candidate syncs its term before it asks, so no lost vote is later than the highest of those.
Before it starts etcd, a node that has no vote in that term records one for itself. It then neither votes nor stands before the next.

With three nodes that covers a start on all nodes' word and on a partner's. On a working majority's word both others already follow a leader.
With five nodes, a candidate that stays cut off is not heard, which needed [another fix](forgotten-vote-with-five-nodes.md).

## Test

`TestANodeThatMayHaveForgottenAVoteCastsNoSecond` in internal/origin.

## Cost

One more reading of the log at each start, and sometimes a sync. Reports have the new field `Term`, which older nodes leave out.
