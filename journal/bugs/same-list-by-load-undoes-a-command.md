# A list that came again by a load undid `aps add`

Found by an independent test of the operator's tools.

## How it showed

A list went through `aps add --list`, a site was enlarged by hand, and the same list was loaded with a new map. The site shrank again.

## Cause

Lists and loads each remember their own last value, and it was new to the load.

## Fix

A site also remembers the newest value that either has brought. Passing over whatever equals either memory would not do, since a list may rightly go back to an older load's value.

## Cost

Up to 40 bytes for each site in the roster.

## Test

`TestAListThatWasJustAddedIsNoNewsInALoad`
