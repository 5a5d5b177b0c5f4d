# A site that had slept through a rotation panicked at every start

Found by an independent test of [an earlier fix](quick-rotation-ends-films-on-cellular.md), which had caused it. No release has it.

## How it showed

A site was off for the last two steps of a rotation. Five starts of five ended with a nil pointer, before it could renew its credential.

## Cause

After a 401 a client drops its idle connections and its TLS session. To ask one node, a site makes a client that borrows another's connections, and has no transport of its own.

## Fix

Such a client leaves them to their owner, as it did before. It is the only one that is made so, and its calls use the transport nowhere else.

## Cost

None.

## Test

`TestAClientThatBorrowsItsConnectionsReportsA401` in internal/api/originapi, which panicked before.
