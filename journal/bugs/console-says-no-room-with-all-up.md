# The console kept an old shortfall, and its searches needed exact accents

Found by an independent test of the pages in a browser, by a model.

## How it showed

- After a shortfall, the lost access point returned, and the status said "the disks have no room" for 16 s more.
- `bolhao`, or `Bolhão` with a space after it, did not find Bolhão.
- In a hold, a publish and a withdrawal at once took 29 s to reach the search.

## Cause

The shortfall was that of the last repair, until the next had been planned. Searches folded only case. The titles were read again only when a count changed.

## Fix

A shortfall is not shown while an access point that it did without is back. Searches for sites, titles, lines and vehicles fold accents and spaces too. The status has a digest of the catalogue.

## Test

`TestAShortfallEndsWhenTheLostAccessPointsReturn` in internal/faultsim, and `TestSearchesPassOverAccentsAndSpareSpaces` and `TestTheSearchFollowsATitleThatTakesAnothersPlace` in internal/console.

## Cost

`status --wait` waits for that next repair. The status has the key `catalogue`.
