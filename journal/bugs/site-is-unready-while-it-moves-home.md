# A site said that no node answers while it moved home

Found by an independent fault test.

## How it showed

With no fault, each site that moved to a new serving node answered `/readyz` with 503 for the 0.1 s of its handshake.

## Cause

The end of any stream counted as a loss of the origin.

## Fix

A move home keeps the site connected, since both nodes have just answered. If the new stream fails, or is silent for 4.5 s, that ends as for any other.

## Cost

A home that falls silent just then is noticed up to a heartbeat later.

## Test

`TestAnAgentThatGoesHomeStaysConnected` in internal/offer/agent, which failed before.
