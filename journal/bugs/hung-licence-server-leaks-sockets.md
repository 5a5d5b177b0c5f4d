# A hung licence server cost a site a socket for each try

Found by an independent test of views and players on real processes, by a model.

## How it showed

The server took connections and said nothing. All were still open 40 s after the last request.

## Cause

net/http lets a dial and its handshake outlive their request, and neither had a limit.

## Fix

Each has the 3.5 s of a request.

## Cost

A server that needs longer for either is never reached.

## Test

`TestAServerThatNeverShakesHandsIsHungUpOn` in internal/api/licence, which failed before.
