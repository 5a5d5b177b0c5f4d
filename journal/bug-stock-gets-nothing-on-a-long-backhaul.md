# A tablet's stock got nothing on a long backhaul

Found by an independent test of [the fix for connections with no pass](bug-cleared-connection-outlasts-a-closing.md), which had caused it.

## How it showed

An access point held 160 chunks of 300 kB. With a round trip of 0.8 s to the origin, a tablet in range stocked none in 60 s. Before that fix it took all in 5 s.

## Cause

A stock has no pass. So each request waits for the origin's word, for up to two round trips, and was refused after 750 ms.

## Fix

No passenger waits for such a request, so it may wait 5 s. Undoing the earlier fix would give out closed titles again.

| round trip | stocked in 20 s, of 48 MB |
| --- | --- |
| 0.1 s | 48 MB, within 15 s |
| 0.45 s | 20 MB |
| 0.8 s | 13 MB |

## Cost

A stock's verdict may take 5 s.

## What is left

A stock still gets about one chunk for each round trip, and each costs the origin a small request. A pass for each title would end that. It was not built: the stock's list has no names to
look up, and a fleet's look-ups for a release would queue with those that begin views.

## Test

`TestAStockWaitsForTheWordOfADistantOrigin` in internal/offer/ap.
