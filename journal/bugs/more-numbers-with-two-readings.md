# More numbers and times were read in the wrong one of two ways

Found by an independent test of the operator's tools.

## How it showed

`backup --keep 010` kept 8 snapshots, and `events crowd --within 1.500` meant 1.5 m. An import took `Timestamp (UTC+1)` for local time, and `1600` beside a date for 00:16:00.

## Cause

The check for octal listed some types of flag, and the one for thousands some flags. A heading's zone was read only if it was UTC. Short times were taken to have lost their zeros.

## Fix

Every whole-number flag is checked, and so are these further amounts. A heading's offset counts. A file whose times all have at most four digits is refused, and so is an event whose offset is `+24:00`, which JSON can't hold.

## Cost

None.

## Test

`TestADateAndAHeadingCountTowardsATime`, `TestANumberThatReadsInTwoWaysIsRefused` and `TestAnOffsetOfAWholeDayIsRefused`
