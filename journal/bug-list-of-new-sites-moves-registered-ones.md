# New sites were taken for registered ones that had moved

Found by an independent test of the latest fixes to the inputs, by a model.

## How it showed

`list-of-new-sites-moves-registered-ones`: with `--match name`, sites 1 and 2 moved to the rows whose `fid` was 1 and 2, and Quay to "Quay (2)".

## Cause

Every label of a row, with or without its suffix, matched a registered name at any distance.

## Fix

At a distance a name must be whole, and a bare number counts only in the column that names the rows.

## Test

`TestANewerListMovesAndDoublesNothing` and `TestANumberedNameElsewhereIsANewSite` in internal/importer.

## Cost

If every site of a list has moved, and their registered numbers stand in a lesser column than new names, they are registered anew.
