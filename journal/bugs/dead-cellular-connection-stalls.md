# A dead cellular connection cost 20 s

Found by an independent test of the tablet, by a model.

## How it showed

`dead-cellular-connection-stalls`: after the modem got a new address, a chunk waited 20 s for each kept connection.

## Cause

A lone origin address is given 20 s to begin its answer, also on a connection that no longer exists.

## Fix

If a GET on a kept connection has no answer in 1.8 s, and the whole link has brought nothing meanwhile, all kept connections are closed and it goes on a new one. That harmed slow links, and [was replaced](slow-cellular-is-taken-for-dead.md).

## Test

`TestCellularConnectionsThatHaveDiedAreReplaced` in tablet.

## Cost

A tunnel, or an origin that takes over 1.8 s to begin, costs a handshake and one repeated request.
