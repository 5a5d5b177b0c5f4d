# A list of sites that is cut in its last cell passes for a whole one

Found by an independent test of the operator's tools. It is open.

## How it showed

A list that was cut within its last `200` gave that site a disk of 2 GB, with exit code 0.

## Cause

The cut file is, byte for byte, a whole list with a disk of 2 GB and no last line end. Editors and some spreadsheets save lists so.

## Rejected

Refusing a last row that has no line end and could have another digit, as [a release list's date](release-list-cut-in-mid-row.md) is. Any number could, so nearly every such list would be refused, though the last release takes it.

## Test

`TestKnownIssueASiteListCutInItsLastCellPassesForAWholeOne` in internal/scenario/importer.
