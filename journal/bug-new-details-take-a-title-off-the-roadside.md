# New details take a title off the roadside until the next placement

Open. Found by an independent test of the pages.

## How it showed

In a hold, a placed film got a new synopsis. A site that held all of it pulled all of it from the origin for the next viewer.

## Cause

A track's ID covers its version. Only a fill looks for the same bytes under another ID.

## A fix to try

Let a pull read a twin from the site's own store, as a fill links one. Tablets would still not be offered it. None has been tried.

## Test

`TestKnownIssueNewDetailsInAHoldTakeATitleOffTheRoadside`.
