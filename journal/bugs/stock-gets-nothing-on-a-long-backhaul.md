# A tablet's stock got nothing on a long backhaul

Found by an independent test of [the fix for connections with no pass](cleared-connection-outlasts-a-closing.md), which had caused it.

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

That left a stock with about two chunks for each round trip, where c202f09c asked only once for each title. There were two causes.

- A request that came while a question was under way waited for its answer, and then asked again. It now has its own question sent after 20 ms, which serves all that have come by then.
  At most two about one track are under way for a connection, which [did not keep stocks from crowding out views' look-ups](stocks-crowd-out-look-ups.md). A request with no pass is so served up to a round trip of about 700 ms, and not half of that.
- A tablet kept two requests open. It now keeps up to eight, as many as hide the last verdict's wait behind the chunks' bytes. A short backhaul, a relay or a refusal leaves it at two.

MB in stock after 5, 10 and 20 s, with real programs on loopback, one run each:

| | 160 chunks of 300 kB, round trip 0.8 s | 80 chunks of 3 MB, 0.3 s |
| --- | --- | --- |
| c202f09c | 48, 48, 48 | 240, 240, 240 |
| with the 5 s alone | 2, 6, 13 | 75, 144, 240 |
| the access point's change alone, with a tablet of c202f09c | 2, 6, 13 | not run |
| both | 8, 21, 47 | 240, 240, 240 |

## Cost

A stock's verdict may take 5 s. A tablet may hold eight chunks in memory, and all of an access point's eight places for idle requests until it has taken them.

## What is left

Each verdict without a pass still waits for the origin, and costs it up to one small request. No access point can do better by itself: a request that comes just after a closing was acknowledged
looks like one just before, unless the origin has spoken since.

| option | why not |
| --- | --- |
| A pass for each title | The stock's list has no names to look up, so it needs a new route. A fleet's look-ups for a release would queue with those that begin views |
| A yes lasts some seconds, and each closing waits that long | Nodes of c202f09c would not wait |
| More than eight open requests | An access point admits no more, and a refusal makes the tablet rest |

None of these was built.

## Test

`TestAStockWaitsForTheWordOfADistantOrigin` and the two after it in internal/offer/ap, and `TestAStockAsksAheadOfSlowVerdicts` in tablet.

Later, a look-up of the stock's list became its pass: see [a vehicle's disk](../depot.md#a-pass-for-the-stock).
