# A licence waited on a dead connection

Found by an independent test of the clients on real processes, by a model.

## How it showed

The modem got a new address within 30 s of a licence. The next got 503 after 7.5 s, though new connections worked.

## Cause

The request went on the kept connection, and had all of the time.

## Fix

Over cellular no connection to the licence server is kept. Look-ups are sent again on a new connection after a second, but vendors charge for each licence.
In a tunnel the dial now fails after 3.5 s, which leaves time for an access point that has come in range.

## Cost

A handshake for each licence over cellular.

## Test

`TestALicenceComesAfterTheModemsConnectionsHaveDied` in tablet, which failed before.
