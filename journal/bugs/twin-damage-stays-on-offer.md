# A damaged copy was deleted and stayed on offer

Found by an independent test of the fleet on real processes, by a model.

## How it showed
`twin-damage-stays-on-offer`: three chunks were offered and counted 85 s after the access point had deleted them.

## Cause
The store deletes a copy wherever it finds damage, and left it to each caller to withdraw the offer. `Link` reads another chunk than the one that it is asked for, so its caller could not.

## Fix
The store calls the access point before it deletes a damaged chunk, in the one place where it does. A copy that stays unreadable is withdrawn before it is deleted too.

## Test
`TestADamagedTwinIsWithdrawnWhenALinkFindsIt` in `internal/ap`.

## Cost
None.
