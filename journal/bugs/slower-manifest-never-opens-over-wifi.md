# A slower manifest never opened over Wi-Fi

Found by an independent test of the clients, by a model.

## How it showed

`slower-manifest-never-opens-over-wifi`: with no cellular and Wi-Fi of 150 kbit/s, the page had no view after 150 s, though 2.8 MB had come for a manifest of 600 kB. A single request got a 503 after 37 to 52 s.

## Cause

The page gives a request up after 12 s, and the next begins with a look-up, which often fails on the full link. Nobody then joined the download, so it was discarded after 10 s, and begun again from its first byte.

## A fix that was undone

A download was kept for as long as the radio alone brought it bytes, and the page had its view after about a minute. Another independent test then found `abandoned-manifest-blocks-the-next-title`: on the same link, a short title took 40 s to open after a player had given up a long one. ad3c5b3 opens that at once, so the fix was undone.

## Keep the bytes, and not the transfer

A download still ends 10 s after its last caller, so it blocks no other title. But the last one that ended half way is kept, and the next download of that blob goes on from its bytes.
`TestAManifestThatNoLookUpCouldJoinGoesOnWhereItWas` was the known issue's test, with the same steps.

## A request that asks only once

The tablet takes the full link for lost about every 6 s, and joins again. A single request, as mpv makes, ended if the manifest had had no byte for 3 s at one of its checks.
It now allows 10 s, which covers a transfer that falls silent and a new join. The cost is that a link which is lost in mid-manifest gives its 503 after 15 s, and not 7.5. `TestARequestOutlastsAManifestThatPauses` was the known issue's test.

| real processes, 150 kbit/s | before | after |
| --- | --- | --- |
| 600 kB, and a queue of 0.4 s | opened in 43 s | 45 s |
| 600 kB, and a queue of 5 s | 503 after 8 s | opened in 49 s |
| 1 MB, and a queue of 0.4 s | 503 after 53 s | the same |

The last is the limit of 52 s, which ends the wait with its cause before mpv gives up. The next request goes on from those bytes.
