# A revoked tablet played at an access point that could reach the origin

Found by an independent test of the origin, by a model.

## How it showed

An access point was off while a tablet was revoked. The origin then lost its majority, with a partner left that answers lookups. The access point was switched on, and let the tablet play a title that was published after its revocation.

## Cause

Revocations came by the stream, which a node with no leader refuses with 503. The access point asked for them apart from it only if it was refused as unknown or revoked.

## Fix

It also asks once after each 503, unless that says that the node is overloaded.

That was not enough. Another independent test found `ap-keeps-asking-a-stale-node-for-revocations`: the third node had been paused, and gave its old list with a 200, so four sites of six never asked the partner. A node that has heard of later revocations from a peer now answers 503 there, and the asker goes on to the next.

## Test

`TestRevocationsAreHeardFromANodeThatTakesNoStream` in internal/agent, and `TestANodeThatLacksARevocationSendsAnAskerOn` in internal/fleet.

## Cost

While the origin has no leader, each access point makes one more request for each attempt at a stream, to as many nodes as it takes. Those attempts are 6 s apart on average.
