# A revoked tablet played at an access point that could reach the origin

Found by an independent test of the origin, by a model.

## How it showed

An access point was off while a tablet was revoked. The origin then lost its majority, with a partner left that answers lookups. The access point was switched on, and let the tablet play a title that was published after its revocation.

## Cause

Revocations came by the stream, which a node with no leader refuses with 503. The access point asked for them apart from it only if it was refused as unknown or revoked.

## Fix

It also asks once after each 503, unless that says that the node is overloaded.

That was not enough. Another independent test found `ap-keeps-asking-a-stale-node-for-revocations`: the third node had been paused, and gave its old list with a 200, so four sites of six never asked the partner. We had a node answer 503 if a peer had told it of later revocations. That was wrong: a third test found `lagging-node-withholds-the-revocations-it-has`, where that node was the last one left, and `ap-keeps-asking-a-cut-off-node-for-revocations`, where it could not know. That was undone. Every node gives what it has, and the access point asks them all.

## Test

`TestRevocationsAreHeardFromANodeThatTakesNoStream` and `TestWithNoLeaderEveryNodeIsAskedForRevocations` in internal/agent.

## Cost

While the origin has no leader, each access point makes one more request to every node for each attempt at a stream. That has not been tried with a city's fleet. Those attempts are 6 s apart on average.
