# A fast neighbour hung up on a slow site

Found by an independent test of the access points on real processes, by a model.

## How it showed
`fast-neighbours-hang-up`: 3 of 10 chunks were relayed from two idle neighbours on fibre to a site with 10 Mbps.

## Cause
An upload's time limit went by the sender's rate alone.

## Fix
It also allows the time that the chunk takes at the least rate which the asker named.

## Test
`TestAFastNeighbourKeepsSendingAtTheRateThatWasAskedFor` in `internal/ap`.

## Cost
A slow site has a fast neighbour's one place for viewers for longer, and others ask elsewhere meanwhile.
