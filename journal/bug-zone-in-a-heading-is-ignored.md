# A zone in a heading was ignored

Found by an independent test of the importers.

## How it showed

Under "date (UTC),time", times were read as local, and another hour's traffic was imported. So were those under "time (EST)", "time (Z)" and "time (UTC + 2)".

## Cause

Only the time's heading was read, and only for two forms of UTC.

## Fix

A zone in the heading of a time or of its date counts as if each cell had it.

## Cost

None.

## Test

`TestADateAndAHeadingCountTowardsATime`, with four more headings.
