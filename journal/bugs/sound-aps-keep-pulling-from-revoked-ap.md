# Sound access points went on pulling from a revoked one

Found by an independent test of keys and revocation, by a model.

## How it showed

`sound-aps-keep-pulling-from-revoked-ap`: an access point that refused a revoked one's requests took 42 of 180 chunks from it, and so told it what passengers watch.

## Cause

Only callers were checked against the revocations, and never the servers that an access point calls.

## Fix

Both transports to other access points check the server's certificate whenever a request is given a connection, old or new, and close it before anything is written.

## Test

`TestNothingIsAskedOfARevokedPeer` in internal/ap.

## Cost

One look-up in a map for each request to a peer. A revoked site that is still in the map of holders costs a handshake before the next source is tried.
