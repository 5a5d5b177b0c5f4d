# A pre-roll cost the passenger their place

Found by an independent test of the tablet, by a model.

## How it showed

`page-interstitial-loses-bookmark`: a film with a pre-roll began at 0 whatever its bookmark, which was then overwritten. The pre-roll never played.

## Cause

hls.js resolves an interstitial's address against the page, and forgets the start position when it fails.

## Fix

The page turns interstitials off. Its clock, bookmark and viewing time all take the video's time for the film's.

## Test

`TestATitleWithAPreRollCarriesOnFromItsBookmark` in tablet.

## Cost

The page still plays no interstitial. They are published and served as before.
