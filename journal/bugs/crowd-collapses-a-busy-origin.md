# A crowd collapses a busy origin

Seen in a drill of 12,000 sites, and repeated by an independent load test. At 2.5 times its capacity the origin opened almost no views, lost its leader, and stayed so once the rush was over.

## Cause
Every connection was accepted, and its hello parsed, before it met a gate. That served the oldest first, so each handshake was nearly too late. The dearer half of a handshake held no turn,
sites queued with tablets, and all of it stood in one run queue with etcd's messages.

## Fix
A [turnstile and a lobby](../turnstile.md) take the place of the origin's two gates for handshakes.

## Cost
A turn for each half of a handshake and each request of a device, which is a lock while turns are left, and a write to a pipe for each round. Three more descriptors, and those of waiting callers, which borrow the connections' empty places.
Sites and staff spell the origin's name with capitals in their hello. Release 6's nodes ignore that, and its sites queue with tablets.

## Tests
`TestTenTimesTheWorkCostsOnlyTheExcess`, `TestNodesThenStaffThenSitesGetInAheadOfTablets` and `TestEachStepOfACallerWaitsForATurnOfItsRank`, in internal/api/wire. The first fails if the oldest go first, and the second if sites claim nothing.
The second replaces `TestKnownIssueACrowdOfTabletsShutsOutASitesHandshake`, and with `TestAFullLobbyHangsUpOnItsOldestTablet` the handshake's part of `TestAnOverloadedNodeShedsClientsAndStillHearsNodes`.
