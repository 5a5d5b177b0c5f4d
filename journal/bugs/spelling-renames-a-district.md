# One row's spelling renamed a district

Found by an independent test of the operator's tools.

## How it showed

A list got a new first row in "North". All its unchanged rows moved there from "north": the district's setting lapsed, and an `aps add --district south` was undone.

## Cause

The importer gives all rows the file's first spelling, and the origin took that for another district.

## Fix

The origin gives every listed district the spelling that is registered, for `load` and `aps add --list` alike. The importer and the origin share one rule for what is the same name.

An independent test of that fix found a new bug: the respelt row was what the origin remembered, so an unchanged list was news once its district had gone. It now remembers a district apart from its spelling (`TestAListInAnotherSpellingIsNoNewsOnceItsDistrictHasGone`).

## Cost

A list can't change a district's letter case. `aps add` still can, site by site.

## Test

`TestANewRowsSpellingRenamesNoDistrict`, which failed for both commands.
