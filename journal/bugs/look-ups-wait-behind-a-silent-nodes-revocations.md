# Look-ups waited behind a silent node's revocations

Found by an independent fault test. c202f09c has it too.

## How it showed

One origin node of five was paused, and another was killed. Sites that had lost their stream held answered look-ups for 5 s, and then gave 503, "the origin has not said who is revoked".

## Cause

With no stream, a site asks who is revoked before it passes an answer on, one call at a time. That call is a POST, for which a node got 20 s, while the look-up itself passed over the silent node in 2.

## Fix

The call only reads, so a node now gets as long as for a GET. If none answers that soon, each gets its 20 s as before, so that a slow link still brings the list.

## Cost

On such a link the list comes 2 s later for each node.

## Test

`TestCatchingUpPassesOverASilentNodeAsSoonAsALookUpDoes`, which took 20 s of virtual time before, and `TestCatchingUpOutlastsALinkOnWhichEveryNodeIsSlow`, in internal/offer/agent.
