# An origin that served nothing counted as up

Found by an independent test of the access points on real processes, by a model.

## How it showed
`waiting-origin-node-stops-relays`: with one of three nodes back and waiting, a player got 0 of 30 chunks that two neighbours held.
`refused-ap-keeps-admitting-relays`: a revoked access point admitted 16 of 20 relays, and withdrew them.

## Cause
The origin was tested by `/healthz`, which any running node answers to anybody. A refusal of the credential started no test at all.

## Fix
The test goes to the route that sends chunks, with a name that no chunk has. Only a node that serves, and lets the caller in, answers 400. A 401 or 403 starts the test, and while it lasts no relay is admitted, since neighbours refuse that credential too.

## Set aside
`/readyz` would call a node without a majority down, though it sends chunks. The control routes would do that to a node with a full disk, and to an access point that a restored origin does not know.

## Test
`TestAnOriginThatIsAliveButServesNothingCountsAsDown` and `TestASiteThatTheOriginRefusesAdmitsNoRelay` in `internal/ap`.

## Cost
The tests show in the origin's metrics as requests for chunks that got a 400. No protocol changes, and older nodes answer alike.
