# New sites were taken for registered ones that had moved

Found by an independent test of the latest fixes to the inputs, by a model.

## How it showed

`list-of-new-sites-moves-registered-ones`: with `--match name`, sites 1 and 2 moved to the rows whose `fid` was 1 and 2, and Quay to "Quay (2)".

## Cause

Every label of a row, with or without its suffix, matched a registered name at any distance.

## Fix

At a distance a name must be whole, and a bare number counts only in the column that names the rows.

When all three sites of a list had moved, and their registered numbers stood in a lesser column than new names, that registered six. Such a list looks just like one of new sites with a count of its rows, so it is now refused until `--name-column` says which column names them. `--match name` still takes `fid`, `gid` and `objectid` for counts.

## Test

`TestANewerListMovesAndDoublesNothing`, `TestANumberedNameElsewhereIsANewSite` and `TestSitesThatAllMovedAreNotRegisteredTwice` in internal/importer.

## Cost

A list of only new sites needs the flag if another of its columns has a registered number.
