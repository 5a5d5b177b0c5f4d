# A slow licence server failed with a site in range

Found by reading, and then shown on the real programs.

## How it showed

A server took 4.2 s for each licence. With an access point in range the player got a 503 after 7.5 s, with cellular or without, and the server had been asked twice.

## Cause

The tablet and the access point each gave the request up after 3.5 s. That left 4 s for the next try.

## Fix

The access point waits for 7 s. After 3.5 s the tablet asks over cellular as before, but still takes the roadside's licence if that comes first. Both forms now take 4.2 s.

## Cost

A hung server holds one of an access point's turns twice as long. With cellular, a slow one is still asked twice. An access point of c202f09c still gives up after 3.5 s.

## Test

`TestASlowLicenceServerIsHeardThroughTheAccessPoint` in tablet, and `TestALicenceComesWithoutTheOriginAndAtEachTabletsOwnRate` in internal/offer/ap.
