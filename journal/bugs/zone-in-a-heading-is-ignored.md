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

## What an independent test of the fix found

Taking capitals for a zone was a guess: "Logout time (OUT)" was refused. That is undone, and such times are local, as one who writes "time (EST)" would expect. A date's zone no longer overrides "time (local)". Three more forms of an offset are read.
