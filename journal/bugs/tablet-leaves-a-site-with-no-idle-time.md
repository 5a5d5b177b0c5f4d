# A tablet left a sound site that had no idle time

A tablet [leaves a site that refuses every chunk](../wifi.md#leaving-a-site-that-doesnt-serve) for 3 s. Requests for its stock and for starts counted, though they ask only for idle time.
A site refuses those while it fills, relays or has a full radio, and the stock asks again after just 3 s. So during a release any tablet with a stock and no need of a chunk took sound sites for broken.

An independent reading found it. A real tablet with `--tablet-gb 4` then stood at a real site that was filling, with a stand-in for the supplicant:

| in 40 s | before | after |
| --- | --- | --- |
| roams | one after 5 s, from -50 to -81 dBm, with the near site barred for half an hour | none |
| scans | four | none |

Idle requests no longer count as refused. Their bytes still show that a site serves. The test is `TestAnAccessPointWithNoIdleTimeDoesNotCountAsRefusing`.

Counting those idle refusals that name a fault, such as no backhaul, was left. A site with copies to fill calls itself busy either way, and the first view there leaves it within seconds.
