# An open list kept barred titles

Found by an independent test of the pages in Chromium.

## How it showed

After the central age limit was lowered, posters and synopses above it stayed for up to 15 minutes.

## Cause

The page asked for the list only that often, since each request costs the origin a look-up.

## Fix

`HEAD /titles` gives the `ETag` of the list in hand, and asks nobody. The page asks that each second, and fetches the list when it differs. An open sheet follows the list.

## Cost

One more request a second on loopback, while the list is open.

## Test

`TestALoweredAgeLimitTakesTitlesOffAnOpenListAndSheet`
