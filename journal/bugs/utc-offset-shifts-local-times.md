# An import took the wrong hour's traffic for some zones

Found by an independent fault test on the real programs, by a model.

## How it showed

With `--utc-offset -05:00`, times that ended in `EST` gave the buses of 22:10 for a run at 17:10. Seconds since 1970 were not shifted at all.
Reading on showed more: ` -05` after a space, a file in UTC beside one in local time, times with and without a zone in one file, and a file that is mostly in a foreign zone.

## Cause

Go gives an abbreviation that it doesn't know the offset 0. Each file chose its own local time, by a majority of any size.

## Fix

An abbreviation says nothing of an offset, since CST is in Chicago, Havana and Shanghai. Alone, or taking turns with another as clocks change, it is local time. Beside `--utc-offset` or another zone it is refused.
Seconds since 1970 are in UTC. Files or rows that name several zones at one time need `--utc-offset`, unless the odd ones are few.

## Cost

Some imports that passed are now refused. A file that is all in one zone is still taken to be in local time, unless the flag says otherwise.

## Test

`TestTimesAreTakenAtTheirLocalHourOrRefused` and `TestAbbreviationsMayChangeWithTheClocks` in internal/scenario/importer.
