# A relay got 404 beside one silent origin node

Found by following a lead from an independent fault test, on the real programs. c202f09c does the same.

## How it showed

An access point's link to one origin node of three fell silent. For 0.6 s, relays of live chunks that no neighbour held were refused as `not-held`, with 404.

## Cause

The test of the origin was waiting for that node, so the origin was suspect. That got the verdict of an origin which is out of reach.

## Fix

While the origin is only suspect, the verdict is `backhaul-busy`, with 503. Once the test has failed it is `not-held`, as the protocol says: a tablet then steps down to a rung that a neighbour may have.
An access point's 404 never meant that the catalogue lacks a chunk, and no tablet passes it on to a player.

## Cost

When the whole origin falls silent, tablets get `backhaul-busy` for such chunks until the test has failed, which takes about 3 s. Those refusals count as late in the access point's figures.

## Test

`TestARelayIsNotCalledUnheldWhileTheOriginIsOnlySlow` in internal/offer/ap, which failed before.
