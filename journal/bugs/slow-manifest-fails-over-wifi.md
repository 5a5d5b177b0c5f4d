# A manifest that filled a slow link was given up

Found by an independent test of the clients, by a model.

## How it showed

`slow-manifest-fails-over-wifi`: at 0.3 Mbps, a manifest of 600 kB that was still coming gave a 503 after 15 s.

## Cause

Each further wait for it began with another look-up, which got no answer on the full link.

## Fix

A title is looked up once for each opening. The same case then opened in 20 s.

## Test

`TestAManifestThatFillsTheLinkNeedsNoSecondLookUp` in tablet.

## Cost

None. The version is still one that was current after the player asked.
