# A live site that a full node refused at a new address was taken for dead

Found by an independent test of the fleet on real processes, by a model.

## How it showed
`refused-at-new-address`: the node refused a site seven times, and its copies were repaired as lost.

## Cause
A refusal cast doubt only on the sites that had last called from that address, until there were ten such addresses.

## Fix
A node that refuses a host which has no connection would refuse anybody, so that casts doubt on all. Idle or greedy clients lose their own places first, and so cannot bring it about.

## Test
`TestAServerIsFullOnlyWhenItRefusesAHostThatHasNoConnection` in `internal/wire`, and `TestSilenceProvesNothingWhileANodeHasNoRoomForAnybody` in `internal/rollout`.

## Cost
While every connection of a node is busy and even one host is refused, a loss is known up to 5 minutes late.
