# The console kept an old shortfall, and its searches needed exact accents

Found by an independent test of the pages in a browser, by a model.

## How it showed

- After a shortfall, the lost access point returned, and the status said "the disks have no room" for 16 s more.
- `bolhao`, or `Bolhão` with a space after it, did not find Bolhão.

## Cause

The shortfall was that of the last repair, until the next had been planned. Searches folded only case.

## Fix

A shortfall is not shown while an access point that it did without is back. Searches for sites, titles, lines and vehicles fold accents and spaces too.

## Test

`TestAShortfallEndsWhenTheLostAccessPointsReturn` in internal/faultsim, and `TestSearchesPassOverAccentsAndSpareSpaces` in internal/console.

## Cost

`status --wait` waits for that next repair.
