# A queued relay with no source was withdrawn late

Found by an independent test of the access points on real processes, by a model.

## How it showed
`sourceless-relay-withdrawn-late`: behind ten pulls from a neighbour, one that only the frozen origin had was withdrawn after 14.8 s.

## Cause
Only a request to the origin could start its test, and a queued pull makes none.

## Fix
While a tablet waits for a pull that has no holder and no source yet, the origin is asked after if it has been quiet for half a second. While it is down, queued pulls also end as soon as their last holder is left alone.

## Set aside
Going by the stream: it takes 4.5 s to count as silent, before the test has begun.

## Test
`TestAQueuedRelayThatOnlyASilentOriginHasIsWithdrawnBeforeItsTurn` in `internal/ap`.

## Cost
Up to one small request a second from a site that has such a relay in its queue.
