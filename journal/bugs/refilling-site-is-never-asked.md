# A refilling site was never asked for its share

Found by the fault simulation, in one of 2,000 schedules.

## How it showed
In seed 1472 a site had 26 of its 27 planned copies, and offered 4 for good, under `done`.

## Cause
A repair asks a refilling site for its share only once that is filled ahead. The last chunk's only feed did not have it, and filling ahead takes no more than its allowance from the origin.

## Fix
A site that has filled nothing for 4 minutes no longer counts as filling ahead, so the next look asks it.

## Test
`TestSchedulesThatOnceDidNotSettle` in `internal/faultsim`.

## Cost
A repair may wait for a slow site that had stopped, until its step's deadline.
