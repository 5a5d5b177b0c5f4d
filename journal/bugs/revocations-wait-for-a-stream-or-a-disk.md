# A revocation waited for an access point's stream, or a tablet's disk

Both were leads from reading the code. Tests by a model showed both, and they are fixed.

## An access point after an outage

The agent pauses for up to 12 s between attempts at a stream, so that a fleet's handshakes don't crowd out an election. The backhaul's own test finds the origin within a second.
In between, a tablet that was revoked during the outage got its look-ups answered, and so could begin new films.

| way | why not, or why |
| --- | --- |
| End the agent's pause when the backhaul's test passes | At rush hour nearly every site has a tablet, so all would open their streams at once |
| Ask for the list all through the pause | Each site would call a lost origin every 2 s, whether or not anybody needs it |
| Pass no look-up on without a stream | An origin with no majority takes no streams, and 12 s of each outage would be added for sound tablets |
| **Ask for the changes once the origin has answered something else** | The site then has a connection, and an outage gets no new requests |

A look-up's answer waits for that, and its caller is checked again. All else follows within about a second. It costs a site with tablets and no stream one small request every 2 s, and one look-up in that time a round trip.
That was not measured with a whole fleet's return.

## A tablet whose disk hangs

The lead said 10 s, for the wait on the list's write. It was worse: the tablet first writes 1 MB to make room, and if that hung it never took the list at all.
Each of the two now holds the revocation up for at most 1 s, and the tablet's stop waits for them.

A tablet saves a new placement's record under its lock. If that write hangs, the whole tablet stands still, and asks nothing of any access point until it ends. That is unchanged.

## Test

`TestASiteWithNoStreamPassesNoLookupOnForARevokedTablet` and `TestASiteWithNoStreamHearsOfRevocationsOnceTheOriginAnswersIt` in internal/fleet, and `TestATabletWhoseDiskHangsLeavesARevokedAccessPoint` in tablet.
