# The first tablet after an outage waited for half a minute

Found by an independent test of the access points on real processes, by a model.

## How it showed
`first-tablet-after-outage-stalls`: the player waited 39 s for a chunk that two neighbours held.

## Cause
A site asked for the manifest only once it had tested the origin and heard a neighbour. An idle one had done neither, and the tablet's next look was 30 s away.

## Fix
A site asks at the first doubt: when it has no stream, or the origin is not known to be up. A look also starts the test.

The origin can also go after the look, or fail to give hashes while it is up. So a tablet that is refused with `no-backhaul` sends its manifest unasked, once in a contact. Sending no longer has to end within the look's 3 s.

## Set aside
Testing the origin whenever a stream is lost: every idle site of a city would then call an origin that is overloaded, and its neighbours, twice a second.

## Test
`TestTheFirstTabletAfterAnOutageIsAskedForItsManifest` in `internal/ap`, and `TestAnAccessPointThatLosesTheOriginAfterTheLookIsGivenTheManifestAtItsFirstRefusal` in `tablet`.

## Cost
A site without a stream takes each watched manifest over the radio once, even if the origin could have given the hashes, or its backhaul is gone.
