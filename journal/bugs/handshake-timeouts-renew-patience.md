# Handshakes that timed out renewed a command's patience

Found by an independent test of an earlier fix, by a model.

## How it showed

Beside a lone node that was paused, `roadside status` failed after 51 s, and not 20.

## Cause

Any failure that took long passed for a node's work, and so did a TLS handshake's 10 s.

## Fix

A try that never got a connection renews nothing.

## Cost

A few small allocations for each call of a client that has patience. They were not timed.

## Test

`TestHandshakesThatTimeOutRenewNoPatience` in internal/api/originapi, which failed before.
