# An old tablet was given the list from before a revocation

Found by an independent test of keys and revocation, by a model. The lagging node was a lead from reading, shown by its test.

## How it showed

`old-tablet-misses-revocation-at-new-ap`: a tablet of release 1d9dda6 spent 15 s at an upgraded access point that knew of a revocation, and then joined the revoked one.
An access point that asked a lagging node for the whole list passed over the answer, and never asked again on that stream. If it was waiting for that list, it refused everybody.

## Cause

Such a tablet takes only a whole list, and asks once. The access point gave its last one, and only then wanted a newer. A node sends the whole list once for each time that it is asked.

## Fix

The access point asks the origin at once, and holds the tablet's request for up to 2.5 s. It asks again whenever changes come while it still wants the whole list.

That left [one that is cut off after it has heard](cut-off-site-gives-an-old-list.md).

## Test

`TestATabletThatTakesNoChangesIsGivenAListThatHasThem` and `TestTheWholeListIsAskedForAgainOfANodeThatLagged` in internal/agent.

## Cost

The first such tablet waits a round trip to the origin, and each waits 2.5 s while that is away.

## Since removed

Only tablets from before 04da27c ask for one whole notice, and they are no longer served. The signature, the rebuilding and the wait are gone, with their tests, and a request with no `after` gets a 400.
