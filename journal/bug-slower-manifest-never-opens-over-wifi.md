# A slower manifest never opened over Wi-Fi

Found by an independent test of the clients, by a model.

## How it showed

`slower-manifest-never-opens-over-wifi`: with no cellular and Wi-Fi of 150 kbit/s, the page had no view after 150 s, though 2.8 MB had come for a manifest of 600 kB. A single request got a 503 after 37 to 52 s.

## Cause

The page gives a request up after 12 s, and the next begins with a look-up, which often fails on the full link. Nobody then joined the download, so it was discarded after 10 s, and begun again from its first byte.

## Fix

A download is kept for as long as the radio alone brings it bytes. In two runs of the same case, the page had its view after 59 and 62 s.

## Test

`TestAManifestThatKeepsComingOverWiFiOutlastsItsCallers` in tablet.

## Cost

A manifest whose passenger has gone goes on to its end over Wi-Fi, and is kept for up to 20 s more.

## What is left

The tablet takes the full link for lost about every 6 s, and joins again. A single request, as mpv makes, ends if the manifest has had no byte for 3 s at one of its checks. No fix was tried: the same signs of life tell a tablet that it has left an access point. `TestKnownIssueARequestGivesUpAManifestThatPauses` shows it.
